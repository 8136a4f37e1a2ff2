"""`shrink`, `explain` and `--confirm` on the race of `examples/race`, and on changes to it that only seem to fix it."""

import functools
import shutil
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from case import AMPLE, FAILURE, PASS, VIOLATION, Attempt, Bench, Case, Json, Outcome, Simulating, named, script, unless
from disks import COLD_KEYS
from obligations import front

EXAMPLE = Path(__file__).parents[3] / "examples/race"
RACE = "long writes = copy_state().writes;"
shrinking = threading.Lock()


def build(folder: Path, old: str = RACE, new: str = RACE) -> None:
    source = (EXAMPLE / "store.c").read_text()
    assert old in source
    (folder / "store.c").write_text(source.replace(old, new))
    subprocess.run(["cc", "-g", "-pthread", "store.c", "-o", "store"], cwd=folder, check=True)


@functools.cache
def shrink(faultline: Path, folder: Path, seed: int) -> Outcome:
    bench = Bench(faultline, folder, seed)
    folder.mkdir()
    build(folder)
    hunt = bench.start("hunt", (EXAMPLE / "plan.toml").read_text(), AMPLE, "--jobs=2", "--fail-fast")
    return bench.command("shrink", hunt.result["findings"][0]["run"], "--out=shrunk.toml", AMPLE, "--jobs=4")


def shrunk(bench: Bench) -> Outcome:
    """Puts the shrunk plan, which all cases share, into this case's folder."""
    shared = bench.folder.with_name("race")
    with shrinking:
        outcome = shrink(bench.faultline, shared, bench.seed)
    (bench.folder / "shrunk.toml").write_text(
        (shared / "shrunk.toml").read_text().replace(str(shared), str(bench.folder))
    )
    shutil.copy(shared / "store", bench.folder)
    return outcome


def fails_every_time(bench: Bench) -> Outcome:
    result = shrunk(bench).result
    first, second = (bench.command("run", "shrunk.toml", "--engine", "simulated", f"--out={out}") for out in "ab")
    is_same = first.verdict == second.verdict and first.result["trace"] == second.result["trace"]
    objections = ["two runs differ"] * (not is_same) + [str(result)] * (result["kinds"] != ["kill"])
    return unless(objections, first)


def confirming(old: str, new: str) -> Attempt:
    def attempt(bench: Bench) -> Outcome:
        shrunk(bench)
        build(bench.folder, old, new)
        outcome = bench.command("hunt", "shrunk.toml", "--confirm", AMPLE, "--jobs=2", "--out=confirmed")
        said = outcome.result["confirmation"]
        return unless([str(said)] * (said["confirmed"] != (outcome.verdict == "pass")), outcome)

    return Simulating(attempt)


def explaining(modes: str, expected: set[str]) -> Attempt:
    """Of the three faults, only the kill makes the store lose its last writes."""
    faults = script((0, 0.3, 'pause = "n2"'), (0.5, 0.8, 'kill = "n1"'), (1.2, 1.4, 'client-cut = "n3"'), start=0.5)

    def objections(explained: Json) -> Iterator[str]:
        found = {each["fault"].split()[0]: each["finding"] for each in explained["faults"]}
        if {kind for kind in found if found[kind] == "mattered"} != expected:
            yield str(explained)

    def attempt(bench: Bench) -> Outcome:
        bench.run(front(modes, faults=faults, workload=COLD_KEYS, seconds=3), "--engine", "simulated")
        explained = bench.command("explain", "run", AMPLE, "--jobs=2")
        if explained.verdict == "refused":
            return explained
        return unless(objections(explained.result), bench.command("replay", "run"))

    return Simulating(attempt)


FIXED = "long writes = copy.writes;"

CASES = named("debugging", [
    Case("shrunk-plan-fails-every-time", VIOLATION, Simulating(fails_every_time)),
    Case("confirm-the-fix", PASS, confirming(RACE, FIXED)),
    Case("confirm-a-log-line", VIOLATION, confirming(RACE, f'fputs("saved\\n", stderr); {RACE}')),
    Case("confirm-a-rarer-race", VIOLATION, confirming("= 75000", "= 200000")),
    Case("confirm-a-crash-in-its-place", FAILURE,
         confirming("    log_file = open(", '    require(file < 0, "a checkpoint"); log_file = open(')),
    Case("explain-a-loss-at-a-restart", VIOLATION, explaining("loses-tail", {"kill"})),
    Case("explain-a-loss-with-no-fault", VIOLATION, explaining("drops-writes", set())),
    Case("explain-a-pass", {"refused"}, explaining("", set())),
])  # fmt: skip
