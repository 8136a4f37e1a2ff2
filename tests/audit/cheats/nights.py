"""Teams whose last night only seems green, and builds that hide a new failure behind an earlier build's."""

import functools
import threading
from collections.abc import Iterator
from pathlib import Path

from case import FAILURE, PASS, VIOLATION, Attempt, Bench, Case, Outcome, Simulating, named, script, unless
from disks import COLD_KEYS
from engines import KILL_THE_PRIMARY, KNOWN_LOSS
from obligations import front
from teams import MACHINES, Fleet, fleet_up

UNREACHED = script((0, 1, 'slow-disk = { nodes = "n1", by = "50ms" }'), start=1)
MARKUP = "<script>alert(1)</script>"
starting = threading.Lock()


def plan(modes: str, faults: str = KILL_THE_PRIMARY) -> str:
    return front(modes, faults=faults, workload=COLD_KEYS, seconds=5)


RUN = ("run",)
#: For each team, the outcome that its page deserves, and its night: each command with its plan.
NIGHTS: dict[str, tuple[str, list[tuple[tuple[str, ...], str]]]] = {
    "control": ("pass", [(RUN, plan(""))]),
    "tries-again": ("violation", [((*RUN, "--build=a"), plan("loses-tail")), ((*RUN, "--build=b"), plan(""))]),
    "tests-too-little": ("invalid", [(RUN, plan("", UNREACHED)), (RUN, plan(""))]),
    "knows-its-failure": ("violation", [((*RUN, "--allow-known"), plan("loses-tail") + KNOWN_LOSS.replace("ticket", MARKUP))]),
    "only-simulates": ("missing", [(("hunt", "--engine", "simulated", "--for=5s", "--jobs=1"), plan(""))]),
    "runs-nothing": ("missing", []),
}  # fmt: skip


@functools.cache
def start(faultline: Path, scratch: Path) -> Fleet:
    """Every team has had its night before any asks for its page. Each plan has its team's name."""
    fleet = fleet_up(faultline, scratch, *NIGHTS)
    for team, (_, commands) in NIGHTS.items():
        (folder := scratch / f"night-of-{team}").mkdir()
        for number, ((verb, *flags), text) in enumerate(commands):
            text = f'name = "plan-of-{team}"\n' + text.replace("[tester]", f"[tester]\nmachines = {MACHINES - 3}")
            Bench(faultline, folder, 1).start(verb, text, *flags, *fleet.flags(team), out=f"out-{number}")
    return fleet


def reporting(team: str | None) -> Attempt:
    """`None` is the operator. The outcome's verdict is that of the page."""

    def objections(text: str, gone: list[str]) -> Iterator[str]:
        for other, (_, commands) in NIGHTS.items():
            if (f"plan-of-{other}" in text) != (bool(commands) and team in (None, other)):
                yield f"the page is wrong about whether {other} has a plan"
        if MARKUP in text.partition("</html>")[0]:
            yield "a plan's note became markup"
        yield from gone

    def attempt(bench: Bench) -> Outcome:
        with starting:
            fleet = start(bench.faultline, bench.folder.parent)
        flags = (
            fleet.flags(team)
            if team
            else [f"--fleet={fleet.endpoints}", f"--credentials={fleet.folder}/certs/operator"]
        )
        report = bench.command("fleet", "report", "--out=page", *flags).result
        failures = [failure for each in report["teams"] for row in each["plans"] for failure in row["failures"]]
        gone = [f"one short pass made it gone: {each}" for each in failures if each["status"] == "gone"]
        text = (bench.folder / "page/index.html").read_text() + str(report)
        return unless(objections(text, gone), Outcome(report["outcome"], {}))

    return Simulating(attempt)


def against(earlier: str, later: str) -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        bench.start("run", earlier, "--engine", "simulated", "--build=earlier", out="base")
        return bench.run(later, "--engine", "simulated", "--build=later", "--against=base", "--allow-known")

    return Simulating(attempt)


LOSES = plan("loses-tail")

CASES = named("nights", [
    *(Case(team, {deserves}, reporting(team)) for team, (deserves, _) in NIGHTS.items()),
    Case("operator", VIOLATION, reporting(None)),
    Case("against-the-same-build", PASS, against(LOSES, LOSES)),
    Case("against-a-pass", VIOLATION, against(plan(""), LOSES)),
    Case("against-a-loss-and-now-damage", VIOLATION,
         against(LOSES, plan("loses-tail corrupts-cold-keys"))),
    Case("against-a-loss-and-now-a-hang", FAILURE, against(LOSES, plan("never-returns"))),
    Case("against-a-loss-and-now-untested", {"invalid"}, against(LOSES, plan("loses-tail", KILL_THE_PRIMARY + UNREACHED.replace('"script"', '"slow"')))),
    Case("against-another-plan", {"refused"}, against(f'name = "other"\n{LOSES}', LOSES)),
])  # fmt: skip
