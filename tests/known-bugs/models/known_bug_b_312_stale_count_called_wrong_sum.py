#!/usr/bin/env python3
"""A counter's plainest stale read (add 2, read 0, read 2) is called `wrong-sum`, and the explanation blames the correct read.

The model's page says that a count which is too low is a `lost-write` or a `stale-read`. The control lacks the last read."""

import json
from pathlib import Path

from toy import SCRATCH, check, finish, not_set_up


def violation(counts):
    ops = [{"f": "add", "args": {"amount": 2}, "reply": "done"}] + [
        {"f": "read", "reply": {"count": it}} for it in counts
    ]
    ops = [
        {"worker": 0, "seq": at, "key": "k", "start": 10 * at, "end": 10 * at + 1, "outcome": "ok", **op}
        for at, op in enumerate(ops)
    ]
    path = Path(SCRATCH.name) / "history.jsonl"
    path.write_text(
        "".join(
            json.dumps(line) + "\n"
            for line in [{"faultline": 1, "model": "counter"}, *ops, {"issued": {"0": len(ops)}}]
        )
    )
    return (check(path).get("violations") or not_set_up("no violation"))[0]


if violation([0])["kind"] != "lost-write":
    not_set_up("the control is no lost write")
case = violation([0, 2])
finish(case["kind"] == "stale-read", f"{case['kind']}: {case['explanation']}")
