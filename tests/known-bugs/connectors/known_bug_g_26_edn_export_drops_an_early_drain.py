#!/usr/bin/env python3
"""A lost message that a drain during the load proved is gone from the run's EDN export, in which every key passes.

Only the JSON Lines writer is told of `drained_at`. `export` exits with 0 and says nothing.
Control: the JSON Lines export of the same run has the same violations as the run.
"""

from rig import control, faultline, finish, refstore, run, summary, workload

plan = (
    refstore(bug="queue-loses")
    + workload('"at-least-once-queue"', "keys = 5", seconds=70, rate=400)
    + """
[faults]
kinds = ["kill"]
hold = "700ms..1s"
tune.kill.targets = ["leader"]
[tester]
final_reads_timeout = "4s"
"""
)
ran = control(run(plan, {}, "--fail-fast"), "violation")


def checked(format):
    out = ran["folder"].parent / f"history.{format}"
    exported = faultline("export", ran["folder"], "--to", format, "--out", out)
    return exported if exported["exit"] else faultline("check", out)


control(checked("jsonl"), "violation")
case = checked("jepsen")
finish(
    case.get("verdict") == "violation",
    f"the EDN export: {summary(case)}; keys {case.get('keys')}, and the run's {ran['keys']}",
)
