#!/usr/bin/env python3
"""A `watch` run passes although the store refuses every delete and every update of several keys."""

from groups import FAILED, Groups
from lab import Run, finish, isolate, outcome


class Refuses(Groups):
    def serve(self, m, node):
        is_refused = m["f"] == "watch-update" and (m["args"].get("deletes") or len(m["args"]["puts"]) > 1)
        return FAILED if is_refused else super().serve(m, node)


isolate()
with Run(Refuses, model='"watch"', kinds="[]", rate=300) as run:
    result = run.result()
finish(result["verdict"] != "pass", f"the run gives {outcome(result)}")
