#!/usr/bin/env python3
"""A FIFO queue that delivers acknowledged messages again passes, if it refuses their second `ack`.

The queue is on one Redis, with no fault. One dequeue returns the last message whose `ack` succeeded.
The bug shows if another driver had taken that message.
Control: the same queue, whose `ack` ignores a receipt that it no longer knows, is a violation.
"""

import json

from rig import REDIS, control, finish, not_set_up, redis_client, require, run, summary, workload

require("redis-server")
CLIENT = '''
    RESERVE = """local last = redis.call('GET', KEYS[1] .. '/last')
        if last and redis.call('INCR', 'count') %% 10 == 0 and redis.call('INCR', 'bugs') <= 1 then return {'head', last} end
        local head = redis.call('LINDEX', KEYS[1], 0) if not head then return {'empty'} end
        if redis.call('SET', KEYS[1] .. '/reserved', 1, 'NX', 'PX', 2000) then return {'head', head} end return {'reserved'}"""
    ACK = """if redis.call('LINDEX', KEYS[1], 0) ~= ARGV[1] then return 0 end
        redis.call('SET', KEYS[1] .. '/last', redis.call('LPOP', KEYS[1])) redis.call('DEL', KEYS[1] .. '/reserved') return 1"""

    def enqueue(self, key, value):
        self.call("RPUSH", key, value)

    def dequeue(self, key):
        state, *head = self.call("EVAL", self.RESERVE, "1", key)
        if state == "reserved":
            raise Failed("the head is reserved")
        return {"value": head[0], "receipt": head[0]} if head else {"value": None}

    def ack(self, key, receipt):
        if not int(self.call("EVAL", self.ACK, "1", key, receipt)) and %s:
            raise Failed("unknown receipt")
'''
PLAN = REDIS + workload('"fifo-queue"', 'keys = 5\ndistribution = "uniform"', seconds=5, rate=200)
case = run(PLAN, {"client.py": redis_client(CLIENT % True)})
print("errors:", json.dumps(case.get("load", {}).get("errors")))
control(run(PLAN, {"client.py": redis_client(CLIENT % False)}), "violation")
if case.get("verdict") not in ("pass", "violation"):
    not_set_up(summary(case))
finish(case["verdict"] == "violation", "with refused acks: " + summary(case))
