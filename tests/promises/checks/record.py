"""The record has every request and answer of the true log, and nothing else."""

import bisect
import collections
from collections.abc import Callable
from typing import Any

from operations import WRITES, asked, hi, kept, lo, number, recorded, told
from truth import MS, S


def unmatched(left, candidates):
    """Those of `left` that a maximum matching leaves out."""
    owner = {}

    def place(each, tried):
        options = candidates(each)
        for other in sorted(options, key=lambda other: id(other) in owner):
            if id(other) not in tried:
                tried.add(id(other))
                if id(other) not in owner or place(owner[id(other)][0], tried):
                    owner[id(other)] = each, other
                    return True
        return False

    return [each for each in left if not place(each, set())]


def check(run):
    score, ops, result, slack = run.score, run.ops, run.result, run.slack
    groups, answers = collections.defaultdict(list), collections.defaultdict(list)
    for op in sorted(ops, key=lo):
        groups[recorded(op)].append(op)
    for r in run.requests:
        if r.get("outcome") == "ok":
            answers[asked(r), told(r)].append(r)

    def inside(r, op):
        return run.true(lo(op)) - slack <= r["t"] and (
            op["outcome"] != "ok"
            or r.get("outcome") == "ok"
            and told(r) == kept(op)
            and r["answered"] <= run.true(hi(op)) + slack
        )

    def starts(r):
        group = groups[asked(r)]
        near = bisect.bisect(group, r["t"] + slack, key=lambda op: run.true(lo(op)))
        return [
            op
            for op in group[:near][::-1]
            if (op["outcome"] != "ok" or hi(op) > r["t"] + run.offsets[0][1] - 2 * slack) and inside(r, op)
        ]

    missing = unmatched(run.requests, starts)

    def about():
        return f"{len(missing)} requests are not in the record, such as {missing[:1]}"

    disrupted = " ".join(b["what"] for b in run.disruptions)
    if run.gaps:
        times = [gap["after"] for gap in run.gaps]
        early = [] if None in times else [r for r in missing if r["t"] < run.true(min(times)) - slack]
        score(
            "D9",
            not early,
            lambda: f"{len(early)} missing requests are from before the gap, such as {early[0]}",
            0 if None in times else len(missing),
        )
        return score("P3 P10", not run.passed, about, len(missing))
    score(
        "P1 D1"
        + " P10" * ("recorder" in disrupted)
        + " D6" * ("driver" in disrupted)
        + " D55" * ("freeze" in disrupted or "suspend" in disrupted)
        + " "
        + run.case.get("records", ""),
        not missing,
        about,
        len(run.requests),
    )
    oks = [op for op in ops if op["outcome"] == "ok"]
    invented = unmatched(oks, lambda op: [r for r in answers[recorded(op), kept(op)] if inside(r, op)])
    score(
        "P1",
        not invented,
        lambda: f"{len(invented)} ok operations had no such answer, such as {invented[0]}",
        len(oks),
    )

    if (
        not any(each["role"] or each["hosts"] or each["owner"] for each in run.disruptions)
        and run.case["mode"] == "local"
    ):
        no_reply_is_dropped(run, oks, inside)

    writes = [r for r in run.requests if r["f"] in WRITES]
    twice = [v for v, n in collections.Counter(r["value"][:13] for r in writes).items() if n > 1]
    score("D4", not twice, lambda: f"{twice[0]} was written twice", len(writes))
    for r, op in run.pairs:
        applied = r.get("applied", [])
        score("D2", len(applied) <= 1 and all(node == op["node"] for _, node in applied), f"{r} as {op}")
        if op["outcome"] == "failed":
            score("D3", not applied, f"{r} took effect, and is {op}")
    delivered = {(op["key"], op["value"]) for op in oks if op["f"] == "dequeue"}
    for ack in (r for r in run.log["requests"] if r.get("f") == "ack"):
        score("D11", (ack["key"], number(ack["receipt"])) in delivered, f"{ack} is of no recorded delivery")
    counts = [result["operations"], result["record"]["issued"], result["record"]["recorded"]]
    score("D10", all(count == len(ops) for count in counts), f"{counts} for {len(ops)} operations")
    score("D10", result["keys"]["total"] == len({op["key"] for op in ops}), "the count of keys")
    acknowledged = sum(op["f"] in WRITES and op.get("swapped", True) for op in oks)
    # The result counts a write as its client saw it, which is as unknown if the reply came after the timeout.
    late = sum(
        op["f"] in WRITES and op["outcome"] == "ok" and hi(op) - lo(op) > 0.9 * timeout_of(run, r)
        for r, op in run.pairs
    )
    if run.passed:
        score(
            "D37",
            acknowledged - late <= result["writes"]["acknowledged"] <= acknowledged
            and result["clock"]["blind_window_ns"] >= result["clock"]["max_skew_ns"],
            f"the result counts {result['writes']['acknowledged']} acknowledged writes, and the record has {acknowledged}",
        )
    lost = sum(e["what"].startswith("driver") and "lost" in e["what"] for e in result["events"])
    if lost and run.case.get("survives"):
        count = result["record"]["in_flight_at_driver_loss"]
        # A start that is recorded ahead waits for its lead of 60 ms, and up to 250 ms for a silent node.
        held = run.case["workers"] + run.case["rate"] * 0.31 * ("record_ahead" in run.case["tester"])
        score("D6", count <= (lost + 2) * held // 2, f"{count} unknown for {lost} lost drivers")


def timeout_of(run: Any, request: dict) -> int:
    """A store that is out has its load paused, and a request then has only a sixteenth of the limit of 4 s."""
    return (250 if "outage" in run.case["how"] else request.get("timeout_ms", 1000)) * MS


def no_reply_is_dropped(run: Any, oks: list[dict], inside: Callable[[dict, dict], bool]) -> None:
    """An answer must be an outcome if it came in time, or was to a read and came during the load."""

    def is_owed(r: dict) -> bool:
        is_in_time = r["answered"] < r["t"] + timeout_of(run, r) * 0.9 - run.slack
        return is_in_time or r["f"] in ("read", "read-list") and r["answered"] < load_end - S

    load_end, outcomes = run.log["phases"].get("healing", 0), collections.defaultdict(list)
    if run.case["adapter"] not in ("honest", "patient") or run.disruptions and not run.passed:
        return
    for op in oks:
        outcomes[recorded(op), kept(op)].append(op)
    planted = {plant["uid"] for plant in run.log["plants"] if plant["bug"] in ("undecodable", "huge")}  # See D5.
    owed = [r for r in run.requests if r.get("outcome") == "ok" and is_owed(r) and r["uid"] not in planted]
    dropped = unmatched(owed, lambda r: [op for op in outcomes[asked(r), told(r)] if inside(r, op)])
    is_counted = len(dropped) <= run.result["record"]["in_flight_at_driver_loss"]  # As with full recorders: see D8.
    run.score("D69", is_counted, lambda: f"{len(dropped)} answers are in no outcome, such as {dropped[0]}", len(owed))
