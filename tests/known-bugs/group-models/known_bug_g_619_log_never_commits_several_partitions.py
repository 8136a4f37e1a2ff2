#!/usr/bin/env python3
"""A `log` passes although, from its first restart on, it refuses every transaction over several partitions."""

from groups import FAILED, Groups, kill
from lab import Run, finish, isolate, outcome


class Stuck(Groups):
    def serve(self, m, node):
        partitions = {partition for partition, _ in m["args"]["messages"]} if m["f"] == "log-send" else ()
        return FAILED if self.restarts() and len(partitions) > 1 else super().serve(m, node)


isolate()
plan = {"seconds": 20, "store": 'ready.heal = "5s"', "tester": 'final_reads_timeout = "5s"'}
with Run(Stuck, model='{ name = "log", transactions = true }', kinds="[]", faults=kill("n3", 1), **plan) as run:
    result = run.result()
finish(result["verdict"] != "pass", f"the run gives {outcome(result)}")
