#!/usr/bin/env python3
"""A store that loses nothing is said to have "lost an acknowledged write", for each key that retires while reads are stale.

Reads are stale for 2.5 s in the middle of the load. A violated key is never read again, so its last read is the stale
one. In the control no key retires during the load."""

import collections

from toy import Run, finish, not_set_up, workload

VARIANT = """
old, first = {}, []
async def handle(request):
    answer = await correct(request)
    if NUMBER == 1 and "key" in request and is_read(request):
        first.append(time.monotonic())
        if 1 < time.monotonic() - first[0] < 3.5:
            return old.setdefault(request["key"], answer)
    return answer
"""


def kinds(model, writes):
    run = Run(workload(f'{{ name = "{model}", writes_per_key = {writes} }}', 400, 6), VARIANT).wait()
    print(model, writes, run, run.result.get("writes"))
    if run.verdict != "violation":
        not_set_up(str(run))
    return collections.Counter(it["kind"] for it in run.result["violations"])


if kinds("set", 10000)["lost-write"]:
    not_set_up("the control has a lost write too")
lost = {model: kinds(model, 64)["lost-write"] for model in ("set", "counter")}
finish(not any(lost.values()), f"keys called lost-write, of a store that kept every write: {lost}")
