#!/usr/bin/env python3
"""Under `weak-reads`, a primary that goes back to older values of idle registers was a violation, and is now only `invalid`.

n1 decides every swap. At its restart it loses the last write of each retired key, which n2 and n3 keep. The control loses nothing."""

from groups import Groups, kill
from lab import Run, finish, isolate, not_set_up, now, ok, outcome

isolate()


def attempt(loses):
    class RollsBack(Groups):
        def __init__(self, run):
            super().__init__(run)
            self.copies, self.before, self.lost = {}, {}, None

        def serve(self, m, node):
            if self.lost is None and self.restarts("n1"):
                self.lost = {
                    key: value for key, (value, at) in self.before.items() if loses and value and now() - at > 3e9
                }
                self.values.update(self.lost)
            answer = super().serve(m, node)
            if answer["reply"] == "written":
                self.copies[m["key"]], self.before[m["key"]] = m["args"]["value"], (m["args"].get("expect"), now())
            elif m["f"] == "weak-reads-read" and node != "n1":
                return ok(reply={"value": self.copies.get(m["key"])})
            return answer

    model = '{ name = "weak-reads", level = "stale", writes_per_key = 16 }'
    with Run(
        RollsBack,
        model=model,
        seconds=9,
        rate=400,
        kinds="[]",
        faults=kill("n1", 6),
        tester='final_reads_timeout = "4s"',
    ) as run:
        result = run.result()
        print(len(run.stores[-1].lost or ()), "writes lost:", outcome(result))
        run.stores[-1].lost or not loses or not_set_up("nothing was lost")
        return result.get("verdict")


attempt(False) == "pass" or not_set_up("the control did not pass")
verdict = attempt(True)
finish(verdict == "violation", f"the verdict is {verdict}")
