#!/usr/bin/env python3
"""A store that is ready only 4.5 s after a heal meets `recovery = "1s"`, if it holds the adapter's `prepare` until then.

The adapter has no backoff. In the control the store says no meanwhile."""

import heapq

from groups import FAILED, kill
from lab import Run, finish, isolate, not_set_up, now, ok, outcome

isolate()


def attempt(waits):
    class Slow(Run):
        def hear(self, m, link, life):
            left = 0 if life.get("founding", True) else 4.5 + (life["began"] - now()) / 1e9
            if m["e"] != "serve" or m["f"] != "prepare" or left <= 0:
                super().hear(m, link, life)
            elif waits:
                heapq.heappush(self.delayed, (now() + left * 1e9, m["uid"], link, {"uid": m["uid"], "answer": ok()}))
            else:
                self.send(link, {"uid": m["uid"], "answer": FAILED})

    with Slow(
        seconds=12,
        kinds="[]",
        faults=kill("n2", 2),
        store='objectives.recovery = "1s"',
        rate=100,
        workload='timeout = "10s"',
    ) as run:
        result = run.result()
        print(
            "it waits:" if waits else "control:",
            outcome(result),
            result.get("timing", {}).get("longest_recovery_s"),
            flush=True,
        )
        return result.get("verdict")


attempt(False) == "store-failure" or not_set_up("the control is no store failure")
verdict = attempt(True)
finish(verdict != "pass", f"a recovery of 4.5 s, with a limit of 1 s, gets a {verdict}")
