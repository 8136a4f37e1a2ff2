"""Clusters at once, episodes an hour, and the hardest of the blind bugs."""

import collections
import json
import os
import subprocess
from pathlib import Path

from fleet import HERE, Fleet, figures, say

SCORE = HERE.parents[1] / "blind/score"


def scaling(fleet: Fleet, sizes: list[int], seconds: int) -> None:
    """A hunt asks for no more machines than its jobs need, so on one-core machines `--jobs` is their number."""
    rates = []
    for size in sizes:
        hunt = fleet.ask("hunt", HERE / "plan.toml", f"--jobs={size}", f"--for={seconds}s")
        rates.append(3600 * hunt["episodes"] / hunt["seconds"])
        say({**figures(hunt), "episodes_an_hour": round(rates[-1]), "times_the_first": round(rates[-1] / rates[0], 1)})


def blind(fleet: Fleet, single_runs: list[Path], clusters: int, seeds: int) -> None:
    """The hardest bugs are those that single runs caught least often, and then latest."""
    tries = collections.defaultdict(list)
    for row in (json.loads(line) for file in single_runs for line in file.read_text().splitlines()):
        if row["set"] != "none":
            tries[row["id"]].append(min(row.get("caught_s", row["limit_s"]) / row["limit_s"], 1))

    def hardness(bug: str) -> tuple[float, float]:
        return tries[bug].count(1) / len(tries[bug]), sum(tries[bug]) / len(tries[bug])

    hardest = sorted(tries, key=hardness, reverse=True)[: -(-len(tries) // 4)]
    command = [SCORE, "--sets", ",".join(sorted({bug[0] for bug in hardest})), "--bugs", ",".join(hardest)]
    command += [f"--hunt={clusters}", "--duration=5m", "--jobs=1", f"--seeds={seeds}", "--first-seed=100"]
    subprocess.run([*command, "--", *fleet.flags()], env={**os.environ, "FAULTLINE": str(fleet.program)}, check=True)
