"""Checks Faultline's promises from outside, while its own processes and machines fail. See README.md."""

import argparse
import collections
import concurrent.futures
import fnmatch
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator

from scenarios import SCENARIOS

HERE = os.path.dirname(os.path.abspath(__file__))
ISOLATED = "unshare --pid --fork --kill-child --mount-proc --net /usr/bin/python3 -B".split()


def trial(name, seed, keep=None):
    """Runs one scenario, and returns its score. If it failed, its folder is moved into `keep`."""
    folder = tempfile.mkdtemp(prefix="faultline-audit-")
    os.chmod(folder, 0o755)
    try:
        ran = subprocess.run(
            [*ISOLATED, f"{HERE}/trial.py", name, str(seed), folder],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        score = dict(
            checked={},
            failures={},
            error=ran.stderr or "no score",
            verdict=None,
            why=[],
            took=0,
            disruptions=[],
            planted=False,
            facts={},
        )
        if os.path.exists(f"{folder}/score.json"):
            score = json.load(open(f"{folder}/score.json"))
            score["error"] = score["error"] or ("Traceback" in ran.stderr and ran.stderr) or None
        if keep and (score["failures"] or score["error"]):
            ignored = shutil.ignore_patterns("*.etcd", "copy", "*.img", "disks", "*.wal", "*.tmp")
            shutil.rmtree(f"{keep}/{name}-{seed}", ignore_errors=True)
            shutil.copytree(folder, f"{keep}/{name}-{seed}", symlinks=True, ignore=ignored)
        return dict(score, name=name, seed=seed, starved=is_starved(score))
    finally:
        shutil.rmtree(folder, ignore_errors=True)


def is_starved(score: dict) -> bool:
    """Whether all that failed is that the run was invalid, on a host that was short of CPU time. That proves nothing."""
    whys = [why for count, why in score["failures"].values() if count == 1]
    is_only_invalid = all(why.startswith("invalid, not") and "starved of CPU time" in why for why in whys)
    return is_only_invalid and 0 < len(whys) == len(score["failures"])


def trials(names: list[str], seeds: range, jobs: int, keep: str | None) -> Iterator[dict]:
    """Each run's score, as it ends."""
    with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
        index = list(SCENARIOS).index
        runs = [pool.submit(trial, name, 1000 * seed + index(name), keep) for seed in seeds for name in names]
        yield from (run.result() for run in concurrent.futures.as_completed(runs))


def table(scores):
    checked, failed, examples = collections.Counter(), collections.Counter(), {}
    for score in (score for score in scores if not score["starved"]):
        checked.update(score["checked"])
        for promise, (count, why) in score["failures"].items():
            failed[promise] += count
            examples.setdefault(promise, f"{score['name']} seed {score['seed']}: {why}"[:150])
    print(f"\n{'promise':8}{'checked':>12}{'failures':>10}  first failure")
    for promise in sorted(checked, key=lambda p: ("PDf".index(p[0]), len(p), p)):
        print(f"{promise:8}{checked[promise]:>12,}{failed[promise]:>10}  {examples.get(promise, '')}")
    errors, starved = (sum(bool(score[field]) for score in scores) for field in ("error", "starved"))
    print(
        f"\n{len(scores)} runs, {sum(len(score['disruptions']) for score in scores)} disruptions of the tester: "
        f"{len(failed)} promises broken, {errors} runs could not be judged, {starved} were starved"
    )
    return 1 if failed else 2 if errors or starved else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", default=["*"], help="scenarios, or patterns of them: " + " ".join(SCENARIOS)
    )
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) * 2 // 3))
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds each scenario gets")
    parser.add_argument("--keep", help="a folder for the runs that fail, and for scores.jsonl")
    options = parser.parse_args()
    if os.geteuid():
        print("the audit needs root")
        return 2
    names = [name for name in SCENARIOS if any(fnmatch.fnmatch(name, pattern) for pattern in options.names)]
    scores = []
    if options.keep:
        os.makedirs(options.keep, exist_ok=True)
    seeds = range(options.seed, options.seed + options.seeds)
    # A cluster of dozens of Python processes needs several cores, so it runs alone.
    large = [name for name in names if SCENARIOS[name]["nodes"] > 9]
    for batch, jobs in ([name for name in names if name not in large], options.jobs), (large, 1):
        for score in trials(batch, seeds, jobs, options.keep):
            scores.append(score)
            broken = "starved" if score["starved"] else "BROKEN " + " ".join(score["failures"])
            state = "ERROR" if score["error"] else broken if score["failures"] else "ok"
            print(
                f"{score['name']:28}{score['seed']:>6} {score['took']:>4.0f}s {score['verdict'] or '-':14}{state}  [{'; '.join(score['disruptions'])}]",
                flush=True,
            )
            for why in dict.fromkeys(
                [why for _, why in score["failures"].values()] + [score["error"]] * bool(score["error"])
            ):
                print("    " + why[-1500:], flush=True)
            if options.keep:
                print(json.dumps(score), file=open(f"{options.keep}/scores.jsonl", "a"))
    return table(scores)


if __name__ == "__main__":
    sys.exit(main())
