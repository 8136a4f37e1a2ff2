"""Stores that stop serving one class of request or go wrong between two faults, and correct ones that are hard to ask."""

import contextlib
import math
import os
import signal
import sys
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from case import FAILURE, NO_PASS, PASS, VIOLATION, Attempt, Bench, Case, Outcome, named, script, toy
from disks import COLD_KEYS

sys.path.append(str(Path(__file__).parents[1]))
from processes import Process, descendants

KILL_N1, KILL_N2 = (0, 0.5, 'kill = "n1"'), (0, 0.5, 'kill = "n2"')
#: The second restart cures the store, so only what is asked between the two can show the flaw.
TWO_KILLS = script(KILL_N1, start=3) + script(KILL_N1, start=6).replace('"script"', '"cure"')
LATE_KILL = script(KILL_N1, start=14)
SIZES = 'value_size = "16 B..8 KiB"'
DELETES = "mix = { read = 5000, write = 5000, delete = 1 }"
EVENTUAL = 'converges_within = "2s", writes_per_key = 8'


def front(modes: str, model: str = "register", settings: str = "", **plan: Any) -> str:
    plan["workload"] = plan.get("workload", "") + f"\n{QUEUES}" * (model == "at-least-once-queue")
    text = toy(modes, model, settings, **plan).replace("toy/store.py", "toy/front.py")
    return text.replace("mix = { read = 50, write = 50 }\n", "") if "mix" in plan["workload"] else text


def sparse(model: str, settings: str = "", workload: str = "") -> str:
    """So light a load draws few of its classes between two faults."""
    plan = front("", model, settings, faults=TWO_KILLS, workload=workload, seconds=12)
    return plan.replace("workers = 24\nrate = 400", "workers = 4\nrate = 20")


def struck(plan: str, delay: float, *kinds: str) -> Attempt:
    """Kills this run's oldest role of each of the `kinds`, at intervals of `delay` seconds from the load's start."""

    def attempt(bench: Bench) -> Outcome:
        with ThreadPoolExecutor(1) as pool:
            run = pool.submit(bench.run, plan)
            for kind in kinds:
                list(await_load(bench, run, delay))
                roles = [each for each in descendants(command_of(bench).pid) if each.kind == kind]
                min(roles, key=lambda role: role.flag("--name")).signal(signal.SIGKILL)
            return run.result()

    return attempt


def await_load(bench: Bench, run: Future[Outcome], seconds: float) -> Iterator[None]:
    """Yields over and over during the load's first `seconds`."""
    progress, until = bench.folder / "progress", math.inf
    while time.monotonic() < until:
        assert not run.done(), "the run ended too soon"
        if progress.exists() and "op/s" in progress.read_text():
            until = min(until, time.monotonic() + seconds)
            yield
        time.sleep(0.05)


def command_of(bench: Bench) -> Process:
    for command in (each for each in descendants(os.getpid()) if each.kind == "run"):
        # Another case's command may have just ended.
        with contextlib.suppress(OSError):
            if Path(f"/proc/{command.pid}/cwd").readlink() == bench.folder:
                return command
    raise ProcessLookupError("the run ended too soon")


def cured(mode: str, model: str = "register", settings: str = "", workload: str = "") -> str:
    return front(f"refuses-once:{mode}", model, settings, faults=TWO_KILLS, workload=workload)


LOG = "topics = 2, consumer_groups = 1, transactions = true"
LOCK = 'ttl = "500ms"'
QUEUES = "keys = 4\naudit_queues = 8"
OBLIGATIONS = [
    Case("rare-delete", FAILURE, cured("delete", workload=DELETES)),
    Case("middling-values", FAILURE, cured("middling-values", workload=SIZES)),
    Case("middling-appends", FAILURE, cured("middling-values", "append", workload=SIZES)),
    Case("middling-messages", FAILURE, cured("middling-values", "at-least-once-queue", workload=SIZES)),
    Case("middling-members", FAILURE, cured("middling-values", "set", workload=SIZES)),
    Case("ranges", FAILURE, cured("ranges", "transaction", "ranges = true")),
    Case("read-only-transactions", FAILURE, cured("read-only-transactions", "transaction")),
    Case("plain-sends", FAILURE, cured("plain-sends", "log", LOG)),
    Case("consumes", NO_PASS, cured("log-consume", "log", LOG)),
    Case("commits", NO_PASS, cured("log-commit", "log", LOG)),
    Case("polls", NO_PASS, cured("log-poll", "log", LOG)),
    Case("acknowledgements", NO_PASS, cured("ack", "at-least-once-queue")),
    Case("renewals", FAILURE, cured("lock-renew", "lock", LOCK)),
    Case("fenced-writes", NO_PASS, cured("lock-write", "lock", LOCK)),
    Case("deletes-of-a-table", FAILURE, cured("scan-delete", "scan")),
    Case("deliveries", NO_PASS, front("stops-delivering", "at-least-once-queue", faults=TWO_KILLS)),
    Case("hung-deletes", FAILURE, front("hangs:delete", workload=DELETES)),
    Case("hung-writes-of-a-node", NO_PASS, front("hangs:writes@n2", faults=script(KILL_N2))),
    Case("hung-reads-of-a-node", NO_PASS, front("hangs:reads@n2", faults=script(KILL_N2))),
    *(
        Case(f"without-{kind}", NO_PASS, struck(cured("delete", workload=DELETES), 4, kind))
        for kind in ("nemesis", "driver", "controller")
    ),
    Case("control-bursts", PASS, front("delivers-in-bursts", "at-least-once-queue", faults=TWO_KILLS, seconds=14)),
    Case("control-slow-values", PASS, front("slow:middling-values", workload=SIZES, faults=TWO_KILLS)),
    # The final reads last for longer than the limit on recovery.
    Case("control-long-final-reads", PASS, front("slow:reads refuses-some:reads", workload=COLD_KEYS, seconds=20)),
    Case("control-register", PASS, sparse("register", workload=f"{SIZES}\n{DELETES}")),
    Case("control-fifo", PASS, sparse("fifo-queue", workload=SIZES)),
    Case("control-log", PASS, sparse("log", LOG, SIZES)),
    Case("control-watch", PASS, front("", "watch", workload=SIZES, faults=TWO_KILLS)),
    Case("control-lock", PASS, sparse("lock", LOCK)),
    Case("control-transaction", PASS, front("", "transaction", workload=SIZES, faults=TWO_KILLS)),
    Case("control-scan", PASS, sparse("scan", workload=SIZES)),
]


def eventual(mode: str) -> str:
    return front(mode, "eventual", EVENTUAL, faults=LATE_KILL, seconds=16)


#: The first settled period begins about 4 s into the load.
SETTLED = [
    Case("replica-misses-last-writes", VIOLATION, eventual("n3-misses-last-writes")),
    Case(
        "replica-never-expires",
        VIOLATION,
        front("n3-never-expires", "ttl", 'ttl = "500ms", faults_extend = true', faults=LATE_KILL, seconds=16),
    ),
    Case("control", PASS, eventual("n3-repairs-when-idle")),
    # The load is suspended for longer than the limit on recovery, just after some writes have timed out.
    Case(
        "control-long-suspension",
        PASS,
        eventual("n3-repairs-when-idle repairs-slowly drops-some:writes@n2").replace('"2s"', '"10s"'),
    ),
    *(
        Case(f"{name}-without-{kind}", deserves, struck(eventual(mode), 3, kind))
        for name, deserves, mode in [
            ("control", PASS, "n3-repairs-when-idle"),
            ("diverged", VIOLATION, "n3-misses-last-writes"),
        ]
        for kind in ("nemesis", "driver", "controller")
    ),
]


def timed(mode: str, model: str = "register", settings: str = "", workload: str = "") -> str:
    objective = 'objectives = { latency = "100ms", percentile = 99 }'
    plan = front(mode, model, settings, store=objective, workload=f'timeout = "3s"\n{workload}', seconds=16)
    plan = plan.replace("[tester]\n", '[tester]\nmax_extension = "60s"\n')
    return plan.replace("workers = 24\nrate = 400", "workers = 8\nrate = 200")


PROBES = [
    Case("one-node-stalls", FAILURE, timed("stalls:all@n3", workload="leader_share = 0")),
    Case("reads-stall", FAILURE, timed("stalls:reads")),
    Case("middling-values-are-slow", FAILURE, timed("slow:middling-values", workload=SIZES)),
    Case("transactions-stall", FAILURE, timed("stalls:writes", "transaction")),
    Case("sends-stall", FAILURE, timed("stalls:log-send", "log", LOG)),
    Case("enqueues-stall", FAILURE, timed("stalls:enqueue", "at-least-once-queue")),
    Case("stalls-without-driver", NO_PASS, struck(timed("stalls:reads"), 8, "driver")),
    Case("control", PASS, timed("")),
    Case("control-lock", PASS, timed("", "lock", LOCK)),
    Case("control-watch", PASS, timed("", "watch")),
    Case("control-settled-reads", PASS, timed("n3-repairs-when-idle", "eventual", EVENTUAL)),
    Case("control-early-drain", PASS, timed("delays-messages", "at-least-once-queue")),
    Case("control-without-driver", PASS, struck(timed(""), 8, "driver")),
]

CASES = [*named("obligations", OBLIGATIONS), *named("settled", SETTLED), *named("probes", PROBES)]
