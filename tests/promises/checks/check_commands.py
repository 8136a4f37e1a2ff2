"""A plan's check command ran when it should, and only then."""

from typing import Any

from truth import MS

from .faults import span


def check(run: Any) -> None:
    times = [each["t"] for each in run.log["checks"]]
    faults = [span(run, fault) for fault in run.result["faults"] if fault["confirmed"] and fault["window"]]
    for time in times:
        overlapped = [(a, b) for a, b in faults if a + run.slack < time + 200 * MS and time < b - run.slack]
        run.score("D86", not overlapped, "a check ran during a fault")
    if run.passed:
        is_first = bool(times) and times[0] < min(a for a, _ in faults)
        run.score("D86", is_first and times[-1] > run.log["phases"]["healing"] - run.slack, "no first or last check")
