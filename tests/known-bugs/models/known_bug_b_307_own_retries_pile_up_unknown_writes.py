#!/usr/bin/env python3
"""After a pause of 10 s, a correct store is `unknown` under an own model of a list.

A key should retire after four unknown writes, but the driver goes on retrying it with new ones. The control has no pause.
`key_timeout` is lowered only to shorten this script: with the defaults, keys reach 1 GiB and the run takes five minutes."""

import collections

from toy import Run, finish, not_set_up, workload

MODEL = """return { initial = {}, operations = {
  push = { draw = function(random, unique) return { value = unique } end,
           step = function(list, args) list[#list + 1] = args.value return list, "done" end },
  get = { read = function(list) return list end } } }
"""
PLAN = workload('{ name = "own", file = "list.lua" }', 300, 13) + '[tester]\nkey_timeout = "2s"\n'
PAUSE = (
    '[[faults.scripts]]\nname = "pause"\nstart = "1s"\nsteps = [{ at = "0ms", until = "10s", fault.pause = "n1" }]\n'
)
control = Run(PLAN, files={"list.lua": MODEL}).wait()
print("control:", control)
if control.verdict != "pass":
    not_set_up(f"the control is {control}")
case = Run(PLAN + PAUSE, files={"list.lua": MODEL}).wait()
if not case.verdict:
    finish(False, f"no verdict after {case.seconds:.0f} s")
pending = collections.Counter(op["key"] for op in case.operations() if op["f"] == "push" and op["outcome"] == "unknown")
finish(case.verdict == "pass", f"{case}; the most unknown writes on one key: {max(pending.values(), default=0)}")
