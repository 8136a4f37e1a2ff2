"""The record orders operations only as true time did."""

import bisect
import collections
import itertools

from operations import NEVER, hi, lo

from . import incidents


def check(run):
    score, clock = run.score, run.result["clock"]
    widest = max(op.get("skew_ns", 0) for op in run.ops)
    too_wide = [op for op in run.ops if op.get("skew_ns", 0) > clock["limit_ns"]]
    counted = [op for op in too_wide if not incidents.overlap(run, lo(op), op.get("end", op["start"]) + op["skew_ns"])]
    score(
        "D16" + " D104" * bool(too_wide),
        widest <= clock["max_skew_ns"] and not (run.passed and counted),
        f"an operation's bound is {widest}, the result has {clock['max_skew_ns']}, and no incident has {counted[:1]}",
    )

    def order(pairs, promises):
        """If the record puts A before B, the adapter answered A before it was asked B."""
        done = sorted(
            ((hi(op), r["answered"], op) for r, op in pairs if op["outcome"] == "ok" and "answered" in r),
            key=lambda e: e[0],
        )
        latest = list(itertools.accumulate(done, lambda a, b: max(a, b, key=lambda e: e[1])))
        for r, op in pairs:
            index = bisect.bisect_left(done, lo(op), key=lambda e: e[0])
            if index:
                _, answered, other = latest[index - 1]
                score(
                    promises,
                    answered <= r["t"],
                    f"{other} is before {op}, and ended {answered - r['t']} ns after it began",
                )

    shared = [(r, op) for r, op in run.pairs if op.get("skew_ns")]
    order(shared, "P5 " + run.case.get("orders", ""))
    by_key = collections.defaultdict(list)
    for r, op in run.pairs:
        by_key[op["key"]].append((r, op))
    for pairs in by_key.values():
        if any(not op.get("skew_ns") for _, op in pairs):
            order(pairs, "D15")
    if not any("clock" in event["what"] for event in run.result["events"]) and not any(
        b["what"].split()[1].startswith(("clock", "m")) for b in run.disruptions
    ):
        done = [(r, op) for r, op in shared if op["outcome"] == "ok" and "answered" in r]
        least = max((lo(op) - r["t"] for r, op in shared), default=0)
        most = min((hi(op) - r["answered"] for r, op in done), default=NEVER)
        score("D14", least <= most, f"no offset fits every interval, by {least - most} ns", len(done))
