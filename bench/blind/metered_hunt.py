"""Runs a simulated hunt until it has used so many CPU-seconds, so that a busy machine does not change its score."""

import collections
import dataclasses
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

POLL_S = 0.5
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
# How long an interrupted hunt may take to end its run, and to check it.
ENDING_S = 300


@dataclasses.dataclass
class Run:
    """A run that has saved its result, and the hunt's CPU time when it began and when it had ended."""

    folder: Path
    result: dict
    began_s: float
    ended_s: float


class Meter:
    """The CPU time of a process and of all its descendants, whether they are running or have ended."""

    def __init__(self, pid: int) -> None:
        self.pid, self.last_ticks, self.seconds = pid, 0, 0.0
        self.started = time.monotonic()
        self.samples = [(0.0, 0.0)]
        # The processes that are known to be no descendants. Reading them all again would cost as much as the hunt.
        self.strangers: set[int] = set()

    def sample(self) -> None:
        children, ticks = collections.defaultdict(list), {}
        living = {int(name) for name in os.listdir("/proc") if name.isdigit()}
        for pid in living - self.strangers:
            try:
                with open(f"/proc/{pid}/stat", "rb") as stat:
                    fields = stat.read().rpartition(b")")[2].split()
            except OSError:
                continue
            if fields:
                children[int(fields[1])].append(pid)
                ticks[pid] = sum(map(int, fields[11:15]))
        tree = [self.pid]
        for pid in tree:
            tree += children[pid]
        self.strangers = living.difference(tree)
        total = sum(ticks.get(pid, 0) for pid in tree)
        # The total falls when a simulation ends, since its guests are then reaped by nobody in the tree.
        self.seconds += max(0, total - self.last_ticks) / TICKS_A_SECOND
        self.last_ticks = total
        self.samples.append((time.monotonic() - self.started, self.seconds))

    def seconds_at(self, age_s: float) -> float:
        """At the first sample after the process was so old."""
        return next((seconds for age, seconds in self.samples if age >= age_s), self.seconds)


def hunt(command: list, out: Path, limit_s: float, is_enough: Callable[[dict], bool]) -> tuple[dict, list[Run], Meter]:
    """Returns the hunt's result, its runs and its meter. The `command` must have one job.

    The hunt is interrupted once a run's result `is_enough`, which saves its replay. It is also interrupted at the
    limit, unless a run awaits its control.
    """
    runs: list[Run] = []
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        meter, interrupted = Meter(process.pid), None
        while not has_ended(process):
            meter.sample()
            collect(out, runs, meter)
            has_enough = any(is_enough(run.result) for run in runs)
            awaits_control = bool(runs and runs[-1].result.get("leads") and runs[-1].folder == latest_run(out))
            if interrupted is None and (has_enough or meter.seconds >= limit_s and not awaits_control):
                interrupted = time.monotonic()
                process.send_signal(signal.SIGINT)
            elif interrupted is not None and time.monotonic() > interrupted + ENDING_S:
                process.kill()
    collect(out, runs, meter)
    saved = out / "hunt.json"
    result = (
        json.loads(saved.read_text()) if saved.exists() else {"error": f"the hunt exited with {process.returncode}"}
    )
    return result, runs, meter


def has_ended(process: subprocess.Popen) -> bool:
    try:
        process.wait(POLL_S)
    except subprocess.TimeoutExpired:
        return False
    return True


def latest_run(out: Path) -> Path:
    return max(plan.parent for plan in out.glob("*/plan.toml"))


def collect(out: Path, runs: list[Run], meter: Meter) -> None:
    known = {run.folder for run in runs}
    for path in sorted(out.glob("*/result.json")):
        if path.parent not in known:
            runs.append(Run(path.parent, json.loads(path.read_text()), runs[-1].ended_s if runs else 0, meter.seconds))
