"""A pass lists its incidents, and earned all that it claims outside them."""

from typing import Any

from truth import MS, S

DETECTION = 7 * S


def overlap(run: Any, since: int, until: int) -> bool:
    """Whether a listed incident has any part of this interval of the run's timeline."""
    return any(each["from"] <= until and since <= each["until"] for each in run.result.get("incidents", []))


def counts(run: Any, since: int, until: int) -> bool:
    """Whether a fault met no incident, or the true log has a request during it, and before the tester could know of one."""
    known = [(each["from"] + DETECTION, each["until"]) for each in run.result["incidents"]]
    sent = (r["t"] for r in run.requests if run.true(since) <= r["t"] <= run.true(until))
    return not overlap(run, since, until) or any(
        not any(run.true(a) <= t <= run.true(b) for a, b in known) for t in sent
    )


def check(run: Any) -> None:
    listed = [(run.true(each["from"]), run.true(each["until"])) for each in run.result.get("incidents", [])]
    end, margin = run.log["phases"].get("healing", 0), run.slack + 2 * S
    times = sorted(r["t"] for r in run.requests if r["t"] < end)
    for each in run.disruptions if run.case.get("incidents") else []:
        since, until = each["t"], each["t"] + int(each["seconds"] * S)
        is_listed = any(a - margin <= until and since <= b + margin for a, b in listed)
        run.score("D105", is_listed, f"{each['what']} is not among {run.result.get('incidents')}")
    if not listed or not end:
        return
    # A pass has always been allowed to lose a fifth of its load.
    gaps = [(a, b) for a, b in zip(times, times[1:]) if b - a < 1100 * MS]
    counted = sum(b - a for a, b in gaps if not any(since < a < until for since, until in listed))
    if "outage" not in run.case["how"]:
        is_enough = counted + run.slack >= 0.8 * run.case["seconds"] * S
        run.score("D106", is_enough, f"only {counted / S:.1f} s of load were outside the incidents")
    windows = [(fault["kind"], fault["window"]) for fault in run.result["faults"] if fault["confirmed"]]
    tested = {kind for kind, window in windows if window and counts(run, window["from"], window["until"])}
    for kind in run.case["faults"] if run.case["faults"] != "all" else []:
        run.score("D106", kind in tested, f"each {kind} met an incident")
