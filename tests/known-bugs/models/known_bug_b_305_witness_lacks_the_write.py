#!/usr/bin/env python3
"""Witnesses of `set`, `eventual` and `ttl` lack the acknowledged writes of the values that they saw.

The control is the set's history as a list, whose witness has that write."""

import json
from pathlib import Path

from toy import SCRATCH, check, finish, not_set_up


def write(f, value):
    return {"f": f, "args": {"value": value}, "reply": "done"}


CASES = {
    "append": [{"f": "append", "value": 7}, {"f": "append", "value": 8}, {"f": "read", "value": [7]}],
    "set": [write("add", 7), write("add", 8), {"f": "read", "reply": {"values": [7]}}],
    "eventual": [write("write", 7), {**write("write", 8), "start": 0}]
    + [{"f": "settled-read", "reply": {"value": it}} for it in (7, 8)],
    "ttl": [write("write", 7), {"f": "settled-read", "reply": {"value": 7}, "start": 9 * 10**9, "end": 10**10}],
}
lacking = []
for model, ops in CASES.items():
    ops = [
        {"worker": 0, "seq": at, "key": "k", "start": 10 * at, "end": 10 * at + 1, "outcome": "ok", **op}
        for at, op in enumerate(ops)
    ]
    path = Path(SCRATCH.name) / "history.jsonl"
    path.write_text(
        "".join(
            json.dumps(line) + "\n" for line in [{"faultline": 1, "model": model}, *ops, {"issued": {"0": len(ops)}}]
        )
    )
    violations = check(path).get("violations")
    if not violations:
        not_set_up(f"{model} gives no violation")
    witness = violations[0]["witness"]
    print(model, violations[0]["kind"], [(op["seq"], op["f"]) for op in witness])
    lacking += [model] * all(op["seq"] != 0 for op in witness)
if "append" in lacking:
    not_set_up("the control's witness lacks the write too")
finish(not lacking, f"models whose witness saw 7 and lacks its write: {lacking}")
