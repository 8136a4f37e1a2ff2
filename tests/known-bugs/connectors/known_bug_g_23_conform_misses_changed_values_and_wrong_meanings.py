#!/usr/bin/env python3
"""`conform` exits with 0 for four plain mistakes of a client, each of which then gets a healthy Redis a violation.

Under a group model it writes only 20 digits, whatever `value_size` is. Under the other models it uses one key, and
never compares the order of two messages.
Control: the sound clients conform and pass.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import REDIS, conform, finish, not_set_up, redis_client, require, run, summary, workload

require("redis-server")
SET = """
    models = ["set"]
    def set_read(self, key, args, settings): return {"values": self.call("SMEMBERS", key)}
    def set_add(self, key, args, settings): self.call("SADD", key, args["value"]%s); return "done"
"""
QUEUE = """
    def enqueue(self, key, value): self.call("%s", key, value)
    def dequeue(self, key): return {"value": self.call("LPOP", key)}
"""
REGISTER = """
    def read(self, key): return {"value": self.call("GET", %s"kv/{key}")}
    def write(self, key, value): self.call("SET", %s"kv/{key}", value)
"""
MIX = '"register"\nmix = { read = 50, write = 50 }'
SOUND = {
    "set": ('"set"', SET % ""),
    "queue": ('"fifo-queue"', QUEUE % "RPUSH"),
    "register": (MIX, REGISTER % ("f", "f")),
}
WRONG = {
    "a set's values in lower case": ('"set"', SET % ".lower()"),
    "a set's values cut to 24 bytes": ('"set"', SET % "[:24]"),
    "a stack for a FIFO queue": ('"fifo-queue"', QUEUE % "LPUSH"),
    "one register for every key (a missing f before a string)": (MIX, REGISTER % ("", "")),
}


def both(case):
    arguments = REDIS + workload(case[0], 'timeout = "500ms"'), {"client.py": redis_client(case[1])}
    return conform(*arguments), run(*arguments)


results = dict(zip(SOUND | WRONG, ThreadPoolExecutor(4).map(both, (SOUND | WRONG).values())))
for name, (conformed, ran) in results.items():
    print(f"{name}: conform {summary(conformed)}; run {summary(ran)}")
if any(result["exit"] for name in SOUND for result in results[name]):
    not_set_up("a sound client failed")
missed = [name for name in WRONG if results[name][0]["exit"] == 0]
finish(not missed, f"conform accepted {missed}")
