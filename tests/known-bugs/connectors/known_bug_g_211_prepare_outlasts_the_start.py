#!/usr/bin/env python3
"""A healthy store is "not ready" if its client takes 5 ms for each row that `prepare` names, in a plan with 100 keys.

Control: the same plan with `vary = false`, which has no extra registers, passes.
"""

from rig import REDIS, control, finish, redis_client, require, run, summary, workload

require("redis-server")
CLIENT = redis_client("""
    def prepare(self, keys, **workload):
        import time
        for key in range(keys):
            self.call("SETNX", f"row{key}", "1")
            time.sleep(0.005)
""")


def plan(vary):
    return REDIS + workload('"register"', f"keys = 100\nmix = {{ read = 1, write = 1 }}\nvary = {vary}", rate=1000)


control(run(plan("false"), {"client.py": CLIENT}), "pass")
case = run(plan("true"), {"client.py": CLIENT})
finish(case.get("verdict") == "pass", summary(case))
