#!/usr/bin/env python3
"""With a skew bound of 50 ms, half of `skew_limit`, the correct reference store is `unknown` under `bank`, with no fault.

A hot key's transfers all overlap within the skew, and only pending ones retire it. The control has the same clocks and
the `set` model. `key_timeout` is lowered only to shorten this script: given more time, keys reach the limit of 1 GiB."""

from toy import Run, finish, not_set_up, workload

REFSTORE = """
[store]
nodes = 3
port = 6379
disk = "128 MiB"
ship = ["faultline-refstore"]
command = ["faultline-refstore", "--node={{ node.number }}", "--peers={{ nodes | each('{address}') | join(',') }}", "--data=/data", "--groups=1"]
adapter = { kind = "refstore" }
"""
TESTER = '[tester]\nkey_timeout = "3s"\nclock_error = { offset = "50ms", delay = "50ms" }\n'
control = Run(workload('"set"', 2000, 3) + TESTER, store=REFSTORE).wait()
print("control:", control)
if control.verdict != "pass":
    not_set_up(f"the control is {control}")
case = Run(workload('"bank"', 2000, 3) + TESTER, store=REFSTORE).wait()
finish(case.verdict == "pass", f"{case} {case.result.get('unknown_keys', [])[:1]}")
