#!/usr/bin/env python3
"""A healthy store of 15 nodes is never ready through the Python library, if each node takes 0.8 s to say that it is.

That is within the timeout of 1 s. But the library asks the nodes in turn, and Faultline kills a program whose `prepare`
takes 10 s more than one operation may, whatever `ready.start` is. Only n1 takes operations.
Control: 0.1 s for each node passes.
"""

from rig import REDIS, control, finish, redis_client, require, run, summary, workload

require("redis-server")
PLAN = REDIS.replace("nodes = 1", "nodes = 15").replace('"128 MiB"', '"64 MiB"') + 'ready.start = "30s"\n'
PLAN += workload('"register"', "mix = { read = 50, write = 50 }\nleader_share = 1")
PLAN = PLAN.replace('"/data"]', '"/data", "--maxclients", "{{ 100 + node.number }}"]')
CLIENT = """
    def ready(self):
        self.call("BLPOP", "nothing", "%s")

    def leader(self, nodes):
        return {"leader": nodes[0]}

    def at_leader(self, *words):
        if self.call("CONFIG", "GET", "maxclients")[1] != "101":
            raise Failed("not the leader")
        return self.call(*words)

    def read(self, key):
        return {"value": self.at_leader("GET", key)}

    def write(self, key, value):
        self.at_leader("SET", key, value)
"""
control(run(PLAN, {"client.py": redis_client(CLIENT % 0.1)}), "pass")
case = run(PLAN, {"client.py": redis_client(CLIENT % 0.75)})
finish(case.get("verdict") == "pass", "with 0.8 s for each node: " + summary(case))
