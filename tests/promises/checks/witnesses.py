"""A witness is copied from the record. By brute force, a register's is illegal, closed and minimal."""

from operations import WRITES, is_legal, seen


def proves(part, written):
    """Whether `part` is illegal, and has the write of each value of `written` that it observed."""
    return not is_legal(part) and seen(part) & written <= {op["value"] for op in part if op["f"] in WRITES}


def check(run):
    by_id = {(op["worker"], op["seq"]): op for op in run.ops}
    for violation in run.result["violations"][:20]:
        witness = violation["witness"]
        for op in witness if run.whole else []:
            real = by_id.get((op["worker"], op["seq"]), {})
            fields = ("key", "start", "end", "outcome", "value", "skew_ns")
            run.score("D22", all(op.get(f) == real.get(f) for f in fields), f"{op} is {real} in the record")
        if run.case["model"] == "register" and len(witness) <= 7:
            written = {op["value"] for op in run.ops if op["key"] == violation["key"] and op["f"] in WRITES}
            run.score("P4 D22", proves(witness, written), f"{witness} is legal, or not closed")
            run.score(
                "P4",
                not any(proves(witness[:i] + witness[i + 1 :], written) for i in range(len(witness))),
                f"{witness} is not minimal",
            )
