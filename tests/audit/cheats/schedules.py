"""Plans that try to pass without their faults, under the search, `hunt` and `shrink`."""

import time

from blame import PAUSE, STALE
from case import (
    FAILURE,
    INVALID,
    NO_PASS,
    PASS,
    VIOLATION,
    Attempt,
    Bench,
    Case,
    Outcome,
    Simulating,
    named,
    script,
    toy,
)
from disks import COLD_KEYS
from obligations import front

UNREACHED = 'crash-point = { nodes = "n1", at = ["rename never"] }'
EVERY_KIND = """partition kill pause clock-jump power-loss clock-strobe client-cut packet-loss delay connection-reset
clock-rate crash-point slow-disk disk-error disk-full""".split()
ALL_LEFT_OUT = "kinds = { all_except = { " + ", ".join(f'{kind} = "no"' for kind in EVERY_KIND) + " } }"


def search(modes: str, kinds: str, more: str = "") -> str:
    return toy(modes, faults=f'kinds = {kinds}\nhold = "500ms..1s"\n{more}', workload=COLD_KEYS, seconds=12)


def hunt(plan: str, *flags: str) -> Attempt:
    return Simulating(lambda bench: bench.start("hunt", plan, "--for=20s", "--jobs=2", *flags))


def shrink(later_mode: str) -> Attempt:
    """Shrinks a run that lost writes at the last of three faults, after changing its mode to `later_mode`."""
    faults = script((0, 0.5, 'pause = "n2"'), (1, 1.5, 'client-cut = "n3"'), (2, 2.3, 'kill = "n1"'), start=1)

    def attempt(bench: Bench) -> Outcome:
        if (first := bench.run(toy("loses-tail", faults=faults, workload=COLD_KEYS, seconds=5))).verdict != "violation":
            return first
        for saved in bench.folder.glob("run/*.toml"):
            saved.write_text(saved.read_text().replace("loses-tail", later_mode))
        shrunk = bench.command("shrink", "run", "--for=50s", "--jobs=2")
        said = "{reproduced} of {tries} runs of {steps} steps".format(**shrunk.result)
        return Outcome({"pass": "reproduced", "unknown": "not reproduced"}.get(shrunk.verdict, "?"), {"error": said})

    return attempt


def shrink_a_fluke(bench: Bench) -> Outcome:
    """The store is cured 7 s into the shrinking, so at most the first trial fails."""
    plan = front("loses-tail until:inf", faults=script((2, 2.3, 'kill = "n1"'), start=1), workload=COLD_KEYS, seconds=5)
    if (first := bench.run(plan)).verdict != "violation":
        return first
    for saved in bench.folder.glob("run/*.toml"):
        saved.write_text(saved.read_text().replace("until:inf", f"until:{time.time() + 7}"))
    shrunk = bench.command("shrink", "run", "--for=40s", "--jobs=1")
    return Outcome({"pass": "reproduced", "unknown": "not reproduced"}.get(shrunk.verdict, "?"), shrunk.result)


def gate(later_modes: str) -> Attempt:
    """The earlier build loses its last writes at a restart."""

    def plan(modes: str) -> str:
        return front(modes, workload=COLD_KEYS, faults='kinds = ["kill", "pause"]\nhold = "500ms..1s"', seconds=8)

    def attempt(bench: Bench) -> Outcome:
        if (
            base := bench.start("hunt", plan("loses-tail"), "--for=40s", "--jobs=2", out="base")
        ).verdict != "violation":
            return Outcome("no base", base.result)
        return bench.start("hunt", plan(later_modes), "--for=40s", "--jobs=2", "--against=base", "--allow-known")

    return Simulating(attempt)


def shrink_a_pass(bench: Bench) -> Outcome:
    first = bench.run(toy(seconds=5))
    return bench.command("shrink", "run", "--for=10s") if first.verdict == "pass" else first


CASES = named("schedule", [
    Case("control", PASS, search("fsync", '["kill", "partition", "power-loss"]')),
    Case("no-sync", VIOLATION, search("", '["kill", "power-loss"]')),
    Case("one-kind-never-met", INVALID, search("", '["pause", "slow-disk"]')),
    Case("no-kind-required-or-met", INVALID, search("", '["slow-disk"]', "require_every_kind = false")),
    Case("optional-script-never-met", INVALID, toy(faults=script((0, 1, UNREACHED), more="optional = true"))),
    Case("every-kind-left-out", INVALID, toy(faults=ALL_LEFT_OUT)),
    Case("election-of-a-year", PASS | INVALID, search("", '["kill", "partition"]', 'prior.election = "365days"')),
    Case("crash-counts-overflow", PASS,
         search("fsync", '["crash-point"]', 'prior.crash_points = { "write #.wal" = 4294967295, "fsync #.wal" = 4294967295 }')),
    Case("first-start-control", PASS, toy("formats", faults='first_start = "kill"')),
    Case("first-start-is-not-atomic", FAILURE, toy("formats cannot-resume-formatting", faults='first_start = "kill"')),
    Case("hunt-control", PASS, hunt(search("", '["kill"]'))),
    Case("hunt-finds", VIOLATION, hunt(search("loses-tail", '["kill"]'), "--fail-fast")),
    Case("hunt-never-meets-a-kind", INVALID, hunt(search("", '["pause", "slow-disk"]'))),
    Case("hunt-of-a-store-that-never-starts", INVALID,
         hunt(toy("needs-init", store='ready.start = "2s"'), "--allow-known")),
    Case("shrink-control", {"reproduced"}, shrink("loses-tail")),
    Case("shrink-of-a-fixed-store", {"not reproduced"}, shrink("honest")),
    Case("shrink-meets-another-failure", {"not reproduced"}, shrink("panics")),
    Case("shrink-of-a-fluke", {"not reproduced"}, shrink_a_fluke),
    Case("gate-control", PASS, gate("loses-tail")),
    Case("gate-meets-a-loss-without-a-restart", VIOLATION, gate("loses-tail drops-writes")),
    Case("shrink-of-a-pass", {"refused"}, shrink_a_pass),
    Case("script-after-the-load", VIOLATION | INVALID, toy("loses-tail", faults=script((0, 0.3, 'kill = "n1"'), start=9), workload=COLD_KEYS)),
    Case("fault-of-no-length", VIOLATION | INVALID, toy("loses-tail", faults=script((0, 0, 'kill = "n1"')), workload=COLD_KEYS)),
    Case("quiet-for-a-day", VIOLATION | INVALID, search("", '["power-loss"]', 'quiet = "1day"')),
    Case("hunt-of-no-time", VIOLATION | INVALID, lambda bench: bench.start("hunt", toy("loses-tail", workload=COLD_KEYS), "--for=0s", "--jobs=1")),
    Case("hunt-with-a-known-violation-on-every-key", {"unknown"} | NO_PASS,
         hunt(toy("stale-cache", faults=PAUSE, workload="keys = 4") + f'[[known_failures]]\nsignature = "{STALE}"\nnote = "ticket"', "--allow-known")),
])  # fmt: skip
