"""A run that passed did all that a pass claims."""

import collections
import itertools

from operations import NEVER, WRITES, hi, lo, node_of, number
from truth import MS, S

from . import segments


def check(run):
    score, case, result, phases = run.score, run.case, run.result, run.log["phases"]
    start, planned = run.true(result["load"]["start"]), case["seconds"] * S
    end = phases.get("healing") or start + int(result["load"]["seconds"] * S)
    load = sorted((r for r in run.requests if r["t"] <= end), key=lambda r: r["t"])
    times = [start] + [r["t"] for r in load] + [end]
    silent = sum(max(0, b - a - 1100 * MS) for a, b in zip(times, times[1:]))
    score(
        "D23",
        end - start >= planned - 200 * MS and silent <= max(5 * S, (end - start) / 2, end - start - planned / 2),
        f"{(end - start) / S:.1f} s of load, {silent / S:.1f} s of them silent",
    )
    waited = sum(r.get("answered", r["t"] + S) - r["t"] for r in load)
    if waited < case["workers"] * (end - start) / 4:  # Otherwise the store may have been what held the workers up.
        score(
            "D24",
            len(load) >= min(case["rate"] * case["seconds"] / 2, case["rate"] * (case["seconds"] - 5)),
            f"{len(load)} requests were sent of {case['rate'] * case['seconds']} offered",
        )
    if result["load"]["median_ops_per_s"] < 0.89 * case["rate"]:
        score("D82", "op/s" in result["headline"], f"a light load is only called {result['headline']}")
    good = [r for r in run.requests if r.get("outcome") == "ok"]
    for f in {r["f"] for r in load}:
        score("D25", any(r["f"] == f for r in good), f"no {f} succeeded")
    for kind in case["faults"] if case["faults"] != "all" else []:
        score(
            "P7 D27",
            any(f["kind"] == kind and f["confirmed"] for f in result["faults"]),
            f"no {kind} was confirmed",
        )
    score("P7", all(f["confirmed"] for f in result["faults"]), "a pass has an unconfirmed fault")
    healed = max((run.true(f["window"]["until"]) for f in result["faults"] if f["window"]), default=start) - run.slack
    late = [
        r
        for r in good
        if max(healed, end - (end - start) // 4 - run.slack) <= r["t"] and r["answered"] <= end + run.slack
    ]
    score(
        "D29",
        any(r["f"] in WRITES for r in late) and any(r["f"] not in WRITES for r in late),
        "no service at the load's end",
    )
    for node in run.nodes:
        score(
            "D30",
            any(node_of(r) == node and healed <= r["t"] <= end + run.slack for r in good),
            f"{node} did not serve after the last heal",
        )
    if case["model"] in ("register", "append"):
        written, read = collections.defaultdict(int), collections.defaultdict(int)
        for r, op in run.pairs:
            if op["outcome"] == "ok" and op["f"] in WRITES:
                written[r["key"]] = max(written[r["key"]], r["answered"])
        for r in good:
            if r["f"] in ("read", "read-list"):
                read[r["key"], node_of(r)] = max(read[r["key"], node_of(r)], r["t"])
        segment_of = segments.by_key(run)
        for key, node in itertools.product({op["key"] for op in run.ops}, run.nodes):
            if node not in (segment := segment_of[key]).survivors:
                continue
            is_read = read[key, node] > max(segment.healed - run.slack, written[key])
            score("D32" + " D108" * (segment.until < NEVER), is_read, f"{key} had no final read at {node}")
    else:
        acknowledged = {op["value"] for op in run.ops if op["f"] == "enqueue" and op["outcome"] == "ok"}
        delivered = {op["value"] for op in run.ops if op["f"] == "dequeue" and op["outcome"] == "ok"}
        left = [
            (key, v) for key, queue in run.log["queues"].items() for v in queue if number(v) in acknowledged - delivered
        ]
        score(
            "D33",
            not left,
            lambda: f"{len(left)} acknowledged messages were never asked for, such as {left[0]}",
            len(acknowledged),
        )
        if case["model"] == "fifo-queue":
            messages_stayed_through_faults(run)


def messages_stayed_through_faults(run):
    doubt, put = collections.defaultdict(lambda: NEVER), {}
    for op in run.ops:
        if op["f"] == "dequeue" and op["outcome"] == "unknown":
            doubt[op["key"]] = min(doubt[op["key"]], lo(op))
        if op["f"] == "enqueue" and op["outcome"] == "ok":
            put[op["value"]] = op
    stays = [
        (hi(put[op["value"]]), lo(op))
        for op in run.ops
        if op["f"] == "dequeue" and op["outcome"] == "ok" and op["value"] in put and hi(op) < doubt[op["key"]]
    ]
    for kind in run.case["faults"]:
        windows = [f["window"] for f in run.result["faults"] if f["kind"] == kind and f["window"]]
        run.score(
            "D34",
            any(a <= w["from"] + run.slack and w["until"] - run.slack <= b for w in windows for a, b in stays),
            f"no audited message stayed through a {kind}",
        )
