"""Scripts that leave the store idle under a fault, or stall its threads. Neither may hide a loss, earn a pass or cost one."""

from case import FAILURE, INVALID, PASS, VIOLATION, Case, Simulating, named, script, simulated
from disks import COLD_KEYS
from logged import MODELS
from obligations import front, struck
from shapes import SECONDS, fully_loaded

TIMED = MODELS | {"ttl": 'ttl = "3s", max_lateness = "0s"'}
STALLS = (0, 3, 'thread-stall = { nodes = "all", by = "2s" }')


def idle_during(fault: str, more: str = "") -> str:
    """The stretch is longer than the store's limit on recovery."""
    return f"""[[faults.scripts]]
name = "idle"
start = "2s"
events.quiet = {{ on = "idle", from = "away.start + 300ms", within = "12s" }}
steps = [{{ name = "away", at = "0s", until = "quiet + 300ms", fault.{fault} }}, {more}]
"""


AWAY = idle_during('kill = "n3"')
UNSEEN_KILL = '{ at = "away.start + 4s", until = "away.start + 5s", fault.kill = "n1" }'


CASES = named("long-waits", [
    *(
        Case(f"idle-control-{model}", PASS, simulated(front("", model, TIMED[model], faults=AWAY)))
        for model in ("fifo-queue", "at-least-once-queue", "log", "watch", "lock", "eventual", "ttl")
    ),
    Case("idle-earns-no-load", PASS, Simulating(fully_loaded(simulated(front("logs", faults=AWAY, seconds=SECONDS))))),
    *(
        Case(f"idle-without-{kind}", PASS, fully_loaded(struck(front("logs", faults=AWAY, seconds=SECONDS), 6, kind)))
        for kind in ("nemesis", "driver", "controller")
    ),
    Case("forgets-while-idle", VIOLATION, front("forgets-while-idle", faults=AWAY)),
    Case("never-returns-from-its-absence", FAILURE, front("never-returns", faults=AWAY)),
    Case("fault-within-the-stretch", INVALID, front("", faults=idle_during('pause = "n3"', UNSEEN_KILL))),
    *(
        Case(f"stalls-control-{model}", PASS, simulated(front("", model, TIMED[model], faults=script(STALLS, start=2))))
        for model in ("register", "at-least-once-queue", "lock", "eventual", "ttl")
    ),
    Case("stalls-hide-no-loss", VIOLATION,
         simulated(front("loses-tail", workload=COLD_KEYS, faults=script(STALLS, (1, 1.3, 'kill = "n1"'), start=2)))),
])  # fmt: skip
