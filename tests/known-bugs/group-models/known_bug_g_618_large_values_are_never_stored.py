#!/usr/bin/env python3
"""A plan for values of up to 256 KiB passes although the store refuses every value over 4 KiB."""

from groups import FAILED
from lab import Run, Store, finish, isolate, outcome


class Refuses(Store):
    def serve(self, m, node):
        return FAILED if len(m.get("value") or "") > 4096 else super().serve(m, node)


isolate()
with Run(Refuses, kinds="[]", rate=150, workload='value_size = "16 B..256 KiB"') as run:
    result = run.result()
finish(result["verdict"] != "pass", f"the run gives {outcome(result)}")
