#!/usr/bin/env python3
"""`writes.unobserved` is 0 for a group model however many writes were overwritten unread, and no note says so.

The store is correct. The control is a register, whose result counts such writes."""

from groups import Groups
from lab import Run, Store, finish, isolate, not_set_up, outcome

isolate()
with Run(Store, seconds=5, rate=400) as run:
    control = run.result()
print("register:", outcome(control), control.get("writes"))
control.get("writes", {}).get("unobserved") or not_set_up("the control counts none")

wrong = []
for model in '"lock"', '{ name = "transaction", writes = "blind" }':
    with Run(Groups, model=model, seconds=6, rate=400) as run:
        result, ops = run.result(), [op for op in run.export() if op["outcome"] == "ok"]
    if model == '"lock"':
        read = {(op["key"], op["reply"]["resource"]) for op in ops if op["f"] == "read"}
        unread = sum(
            op["f"] == "write" and op["reply"] == "done" and (op["key"], op["args"]["token"]) not in read for op in ops
        )
    else:
        results = [it for op in ops for it in op["reply"]["results"] if it != "written"]
        read = {
            value
            for it in results
            for values in [it.get("list", [])] + [each for _, each in it.get("entries", [])]
            for value in values
        }
        written = [
            {step["write"]["value"] for step in op["args"]["steps"] if "write" in step and step["write"]["key"] < 8}
            for op in ops
        ]
        unread = sum(bool(values) and not values & read for values in written)
    print(model, outcome(result), result["writes"], result.get("notes"))
    if unread and not result["writes"].get("unobserved", 1):
        wrong.append(f"{model}: {unread} of {result['writes']['acknowledged']} were never read, and the result says 0")
finish(not wrong, "; ".join(wrong))
