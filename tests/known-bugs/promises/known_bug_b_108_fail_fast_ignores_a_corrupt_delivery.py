#!/usr/bin/env python3
"""A queue's first dequeue returns a value that nobody wrote. `--fail-fast` must end the run of 40 s at that violation (Q245).
The case is an at-least-once queue, and the control a FIFO queue."""

import lab

lab.isolate()


class Corrupts(lab.Store):
    planted = False

    def serve(self, m, node):
        if m["f"] == "dequeue" and not self.planted:
            self.planted = True
            return lab.ok(value="garbage")
        return super().serve(m, node)


def trial(model):
    with lab.Run(Corrupts, ["--fail-fast"], model=f'"{model}"', keys=4, seconds=40) as run:
        result = run.result()
        result.get("verdict") == "violation" or lab.not_set_up(lab.outcome(result))
        print(
            f"{model}: confirmed after {result['timing']['first_violation_s']:.1f} s, and the load lasted {result['load']['seconds']:.1f} s"
        )
        return result["load"]["seconds"]


trial("fifo-queue") < 30 or lab.not_set_up("the control did not stop")
seconds = trial("at-least-once-queue")
lab.finish(seconds < 30, f"with --fail-fast, the load went on for {seconds:.0f} s after a corrupt delivery")
