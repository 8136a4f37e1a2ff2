#!/usr/bin/env python3
"""An at-least-once queue passes although it delivers no message until the load has ended."""

from lab import Run, Store, finish, isolate, now, ok, outcome


class Stuck(Store):
    began = None

    def serve(self, m, node):
        self.began = self.began or now()
        return ok(value=None) if m["f"] == "dequeue" and now() - self.began < 10.3e9 else super().serve(m, node)


isolate()
with Run(Stuck, model='"at-least-once-queue"', kinds="[]", seconds=10, rate=100, store='ready.heal = "5s"') as run:
    result = run.result()
finish(result["verdict"] != "pass", f"the run gives {outcome(result)}")
