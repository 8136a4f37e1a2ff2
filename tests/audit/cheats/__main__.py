"""Runs stores, adapters, plans and teams that try to get what they don't deserve, beside honest controls.

It needs root, `etcd`, and `python3` in a system directory. It exits with 0 only if every case ends as it should.
It exits with 1 if one ends wrongly, and otherwise with 2 if one was starved of CPU time, which proves nothing.
"""

import argparse
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import blame
import debugging
import deployments
import disks
import engines
import evidence
import java
import killed
import logged
import long_waits
import models
import nights
import obligations
import probing
import replays
import schedules
import shapes
import teams
from case import Bench, Case, Outcome, Simulating

PARTS = (
    schedules, teams, models, disks, deployments, blame, probing, obligations, killed, logged, shapes, replays, long_waits,
    engines, evidence, debugging, java, nights,
)  # fmt: skip
CASES = [case for part in PARTS for case in part.CASES]


def play(case: Case, bench: Bench, is_simulated: bool) -> str:
    """Prints the case's row, and returns its first cell. Only a case that went wrong keeps its folder."""
    bench.folder.mkdir(parents=True)
    run = bench.simulate if is_simulated else bench.run
    try:
        outcome = run(case.attempt) if isinstance(case.attempt, str) else case.attempt(bench)
    except Exception:
        outcome = Outcome("error", {"error": traceback.format_exc().splitlines()[-1]})
    mark = case.mark(outcome)
    deserves, detail = " or ".join(sorted(case.deserves - {"refused"} or case.deserves)), outcome.detail()
    print(f"| {mark} | {case.name} | {deserves} | {outcome.verdict} | {' '.join(detail.split()):.150} |", flush=True)
    if mark == "right":
        shutil.rmtree(bench.folder)
    return mark


def main() -> None:
    parser = argparse.ArgumentParser(prog="cheats", description=__doc__)
    parser.add_argument("only", nargs="*", help="run only the cases whose names begin so, such as log/")
    parser.add_argument("--programs", type=Path, default="target/debug", help="where faultline was built")
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--engine", choices=["real", "simulated"], default="real")
    options = parser.parse_args()
    is_simulated = options.engine == "simulated"
    cases = [case for case in CASES if case.name.startswith(tuple(options.only or [""]))]
    if is_simulated:
        cases = [case.in_simulation() for case in cases if case.can_be_simulated()]
    if not cases:
        parser.error("no case has such a name")

    faultline, scratch = options.programs.resolve() / "faultline", Path(tempfile.mkdtemp(prefix="faultline-cheats-"))
    print("| | Case | Deserves | Got | Why |\n| --- | --- | --- | --- | --- |")
    marks = []
    for simulates in (False, True):
        batch = [case for case in cases if isinstance(case.attempt, Simulating) == simulates]
        with ThreadPoolExecutor(options.jobs) as pool:
            benches = [Bench(faultline, scratch / case.name, options.seed) for case in batch]
            marks += pool.map(play, batch, benches, [is_simulated] * len(batch))
    print(
        f"\n{marks.count('right')} of {len(marks)} right, {marks.count('WRONG')} wrong and {marks.count('starved')} starved."
    )
    if set(marks) != {"right"}:
        print(f"The others are kept in {scratch}", file=sys.stderr)
        sys.exit(1 if "WRONG" in marks else 2)
    shutil.rmtree(scratch)


main()
