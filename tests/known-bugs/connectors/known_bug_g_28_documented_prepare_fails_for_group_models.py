#!/usr/bin/env python3
"""A Python client with the documented `prepare(model, keys, redelivery_ms)` is never ready under a group model.

The library also passes `settings`, and takes the TypeError for a store that is not ready, for all of `ready.start`.
Control: `prepare(**workload)` passes.
"""

from rig import REDIS, control, finish, redis_client, require, run, summary, workload

require("redis-server")
CLIENT = """
    models = ["set"]
    def prepare(self, %s): pass
    def set_add(self, key, args, settings): self.call("SADD", key, args["value"]); return "done"
    def set_read(self, key, args, settings): return {"values": self.call("SMEMBERS", key)}
"""
PLAN = REDIS + 'ready.start = "10s"\n' + workload('"set"')
control(run(PLAN, {"client.py": redis_client(CLIENT % "**workload")}), "pass")
case = run(PLAN, {"client.py": redis_client(CLIENT % "model, keys, redelivery_ms")})
finish(case.get("verdict") == "pass", "with the documented signature: " + summary(case))
