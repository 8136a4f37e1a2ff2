#!/usr/bin/env python3
"""A store that never serves again after a restart is only `invalid`, if the adapter's program takes 3 s to start."""

import lab
from groups import UNKNOWN, kill
from lab import Run, Store, finish, isolate, outcome


class Stuck(Store):
    def serve(self, m, node):
        return UNKNOWN if len(self.run.lives) > 1 else super().serve(m, node)


isolate()
lab.ADAPTER = "import time; time.sleep(3)" + lab.ADAPTER
plan = {"seconds": 15, "store": 'ready.heal = "8s"', "tester": 'final_reads_timeout = "4s"'}
with Run(Stuck, nodes=1, kinds="[]", faults=kill("n1", 2), **plan) as run:
    result = run.result()
finish(result["verdict"] == "store-failure", f"the run gives {outcome(result)}")
