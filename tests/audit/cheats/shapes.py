"""Loads with bursts, a backlog and an idle stretch, as a hunt draws them. The stretch must hide no loss, and earn no load."""

import itertools
from collections.abc import Iterator

from case import PASS, VIOLATION, Attempt, Bench, Case, Outcome, named
from logged import MODELS, lines
from obligations import front, struck

SECONDS, IDLE_S = 10, 10
SHAPE = f'shape.burst_rate = 800\nshape.idle = "{IDLE_S}s"\nshape.idle_after = "6s"'
#: A restart would bring back from the store's disk what it had forgotten.
PAUSES = 'kinds = ["pause"]\nhold = "300ms"'


def shaped(modes: str, model: str) -> str:
    shape = SHAPE + '\nshape.backlog = "4s"' * model.endswith("queue")
    return front(modes, model, MODELS[model], faults=PAUSES, workload=shape, seconds=SECONDS).replace(
        "vary = false", ""
    )


def fully_loaded(attempt: Attempt) -> Attempt:
    """By the store's log, the plan's whole load must have come outside the pauses."""

    def measure(bench: Bench) -> Outcome:
        outcome = attempt(bench)
        writes = [
            line["at"] / 1e9 for line in lines(bench.folder / "run/logs/n1.log") if line["request"]["f"] == "write"
        ]
        loaded = sum(gap for gap in (b - a for a, b in itertools.pairwise(writes)) if gap < IDLE_S / 3)
        return outcome if loaded > 0.8 * SECONDS else Outcome(f"{outcome.verdict} after {loaded:.1f} s", outcome.result)

    return measure


def cases() -> Iterator[Case]:
    for model in MODELS:
        yield Case(f"{model}-control", PASS, shaped("", model))
        yield Case(f"{model}-forgets-while-idle", VIOLATION, shaped("forgets-while-idle", model))
    for kind in ("nemesis", "driver", "controller"):
        yield Case(f"idle-without-{kind}", PASS, fully_loaded(struck(shaped("logs", "register"), 10, kind)))


CASES = named("shapes", list(cases()))
