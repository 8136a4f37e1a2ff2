"""The verdict is the one that the store deserves."""

from typing import Any

from operations import WRITES, hi, kept, lo, number
from truth import S

EXITS = {"pass": 0, "violation": 1, "unknown": 3, "incomplete": 4, "invalid": 5, "store-failure": 6}


def check(run):
    case, result, score, plants = run.case, run.result, run.score, run.log["plants"]
    verdict, why = result["verdict"], "; ".join(each["why"] for each in result["reasons"])[:400]
    order = ["incomplete", "violation", "store-failure", "invalid", "unknown"]
    first = min((each["verdict"] for each in result["reasons"]), key=order.index, default="pass")
    score("D18", EXITS[verdict] == run.code and verdict == first, f"exit {run.code}, {verdict}, reasons for {first}")
    keys = result["keys"]
    score(
        "P6",
        keys["total"] == keys["passed"] + keys["violated"] + keys["unknown"]
        and (not run.passed or keys["passed"] == keys["total"] > 0 and not result["unknown_keys"]),
        str(keys),
    )
    score(
        "D10",
        result["record"]["recorded"] >= result["operations"],
        f"{result['operations']} operations were checked, of {result['record']['recorded']} recorded",
    )
    score("P3", not run.gaps or verdict == "incomplete", f"gaps, and {verdict}")
    if case["before"]:  # The reference store was made to hang, which no true log shows.
        score("P12", not keys["violated"], f"a store that lost nothing has a violation: {why}")
    elif "loses" in case:
        score(case["loses"], not run.passed and not result["store_failures"], f"a store that lost writes got {verdict}")
    elif "misses" in case:
        score(case["misses"], not run.passed and not keys["violated"], f"a store that was too slow got {verdict}")
    elif not plants:
        promises = "P12 D36 " + case.get("blame", "")
        score(promises, not keys["violated"] and not result["store_failures"], f"a correct store was blamed: {why}")
    else:
        plant = plants[0]
        if plant["bug"].endswith("crash"):
            score("D31 " + case.get("catch", ""), not run.passed, f"the run passed after a {plant['bug']}")
            expected = "store-failure"
        elif plant["bug"] == "diverges":
            score("D87", not run.passed, "the run passed, although its check failed until the next restart")
            expected = "store-failure"
        elif plant["bug"].endswith("stops"):
            promise = {"stops": "D29", "final-read-stops": "D32"}.get(plant["bug"], "D30")
            score(f"{promise} {case.get('catch', '')}", not run.passed, f"a store that {plant['bug']} passed")
            score("D35", not keys["violated"], f"a store that lost nothing has a violation: {why}")
            expected = None
        else:
            expected = "violation" if is_visible(run, plant) else None
            if expected:
                score("P11 " + case.get("catch", ""), not run.passed, f"passed with {plant}")
            if "delivers" in case and was_delivered(run, plant):
                score(case["delivers"], not run.passed, f"the adapter passed on {plant}, and the run passed")
            others = {v["key"] for v in result["violations"]} - {plant["key"]}
            score("P12", not others and not result["store_failures"], f"blamed for what it did not do: {why}")
    expected = case.get("expect", expected if plants else "pass")
    if case.get("survives") and expected:
        lost = "; ".join(f"{b['what']} in {b['phase']}" for b in run.disruptions)
        is_right = run.passed if expected == "pass" else verdict == expected
        score(case["survives"], is_right, f"{verdict}, not {expected}, after [{lost}]: {why}")
        if run.disruptions:
            score("P2", not run.gaps, f"a gap after [{lost}]")
        if any(" recorder" in b["what"] for b in run.disruptions):
            score("D7", not run.gaps, f"a gap after [{lost}]")
        events = " ".join(event["what"] for event in result["events"])
        for disruption in run.disruptions:
            how, name = disruption["what"].split()[:2]
            if (
                how in ("kill", "destroy")
                and disruption["phase"] == "running"
                and disruption.get("role")
                and run.passed
                and disruption["t"] < run.log["phases"]["healing"] - S
            ):
                score("D54", f"{name} on" in events, f"{name} was killed, and no event says so")
    if case.get("never_passes") and (run.disruptions or not case.get("disruptions")):
        score(case["never_passes"], not run.passed, "it passed")
        if "reason" in case:
            is_named = any(case["reason"] in each["why"] for each in result["reasons"])
            score(case["never_passes"], is_named, f"no reason names {case['reason']}: {why}")
    if len(plants) > 1:  # The first anomaly is a known one, and the second is on the same key.
        signatures = [failure["signature"] for failure in result["failures"]]
        score("D40", run.code == 1 and "register/corrupt-value" in signatures, f"exit {run.code} with {signatures}")
    if case["adapter"] == "asks-n1":
        check_lying_adapter(run)


def check_lying_adapter(run):
    """The adapter sends every request to n1, so a pause shows that unless it stops n1 too."""
    pauses = [fault for fault in run.result["faults"] if fault["confirmed"] and fault["window"]]
    run.score("P7 D26", bool(pauses) or not run.passed, "it passed with no confirmed pause")
    for pause in pauses:
        since, until = pause["window"]["from"], pause["window"]["until"]
        is_answered = any(op["node"] in pause["nodes"] and since < lo(op) and hi(op) < until for op in run.ops or [])
        is_shown = is_answered or "n1" not in pause["nodes"]
        run.score("D26", not (run.passed and is_shown), f"it passed after {pause['description']}")


def was_delivered(run: Any, plant: dict) -> bool:
    return any(r["uid"] == plant["uid"] and r.get("outcome") == "ok" for r in run.requests)


def is_visible(run, plant):
    """Whether the record proves the planted bug. It need not, if the driver that saw it died before it was recorded."""
    request = next(r for r in run.requests if r["uid"] == plant["uid"])
    if request.get("outcome") != "ok":
        return False
    mine = [op for op in run.ops or [] if op["key"] == plant["key"]]
    if request["f"] in WRITES:
        sent = [op for op in mine if op["f"] in WRITES and op["value"] == number(plant["value"])]
        excused = run.case["model"] == "fifo-queue" and any(
            op["f"] == "dequeue" and op["outcome"] == "unknown" for op in mine
        )
        return not excused and any(op["outcome"] == "ok" for op in sent)
    reads = [op for op in mine if op["f"] == "read" and op["outcome"] == "ok" and kept(op)[0] == number(plant["value"])]
    if plant["bug"] in ("undecodable", "huge"):  # Nothing is disrupted, so the record has no excuse.
        return run.score("D5", bool(reads), "the damaged reply is not in the record")
    if plant["bug"] == "corrupt":
        was_lost = any(b["what"].split()[1].startswith(("driver", "adapter", "m")) for b in run.disruptions)
        if run.whole and not was_lost and run.case["adapter"] == "honest":
            run.score(
                "D5", any(op["value"] == plant["value"] for op in reads), "the damaged value is not in the record"
            )
        return bool(reads)
    old = [op for op in mine if op["f"] in WRITES and op["value"] == number(plant["value"])]
    return any(
        hi(first) < lo(second) and hi(second) < lo(read)
        for first in old
        for read in reads
        for second in mine
        if second["f"] == "write"
    )
