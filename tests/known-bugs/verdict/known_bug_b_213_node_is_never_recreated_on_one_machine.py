#!/usr/bin/env python3
"""The host kills a node's init, in a plan that tolerates one damaged disk. The node should be started empty. Every attempt fails at
its old disk's folder, so the run goes on without it for 90 s. A plan that tolerates nothing has a fresh cluster within seconds."""

import os
import signal
import time

from rig import REFSTORE, Run, finish, outcome, plan, require, together


def case(store):
    run = Run(plan(f"exec {REFSTORE}", store=store, nodes=3, seconds=8))
    os.kill(run.at(3).init(3), signal.SIGKILL)
    result = run.result() | {"took": round(time.monotonic() - run.began)}
    lines = [line for log in run.out.glob("**/logs/nemesis*.log") for line in log.read_text().splitlines()]
    return result | {"refusals": [line for line in lines if "recreating n3" in line and "confirmed=false" in line]}


tolerant, control = together(lambda: case("tolerates = { damaged_disks = 1, repairs = true }"), lambda: case(""))
require(control["exit"] == 0, f"the control gave {outcome(control)}")
why = tolerant["refusals"][-1].rpartition("/")[2][:40] if tolerant["refusals"] else ""
finish(
    tolerant["exit"] == 0 and len(tolerant["refusals"]) < 10,
    f"{len(tolerant['refusals'])} failed attempts to recreate n3 ({why}), and after {tolerant['took']} s: {outcome(tolerant)}; with no tolerance, a pass after {control['took']} s",
)
