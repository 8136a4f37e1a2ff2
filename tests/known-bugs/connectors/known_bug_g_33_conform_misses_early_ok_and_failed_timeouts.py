#!/usr/bin/env python3
"""Under a group model, `conform` exits with 0 for an `ok` that does not wait, and for a timeout that is called `failed`.

It judges only the example's history. The first client sends an add, answers, and reads the reply before its next call.
The second is of `ttl`, with a `ttl` below the timeout, so its failed write has expired when the example reads it.
Controls: the first mistake under `register`, and the second with a longer `ttl`, each exit with 1.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import REDIS, conform, finish, not_set_up, redis_client, require, summary, workload

require("redis-server")
EARLY = """
    models, unread = ["set"], 0

    def settle(self):
        while self.unread:
            self.unread -= 1
            self.reply()

    def send(self, line):
        self.settle()
        self.stream.write(line.encode() + b"\\r\\n")
        self.stream.flush()
        self.unread += 1
        __import__("time").sleep(0.01)

    def set_read(self, key, args, settings): self.settle(); return {"values": self.call("SMEMBERS", key)}
    def set_add(self, key, args, settings): self.send(f"SADD {key} {args['value']}"); return "done"
    def read(self, key): self.settle(); return {"value": self.call("GET", key)}
    def write(self, key, value): self.send(f"SET {key} {value}")
"""
FAILED = """
    models = ["ttl"]

    def ttl_write(self, key, args, settings):
        try:
            self.call("PSETEX", key, str(settings["ttl_ms"]), args["value"])
        except TimeoutError:
            raise Failed("timed out")
        return "done"

    def ttl_read(self, key, args, settings): return self.read(key)
    ttl_settled_read = ttl_read
"""
CASES = {
    "control, an early ok of a register": ('"register"\nmix = { read = 50, write = 50 }', EARLY),
    "control, a failed timeout with a ttl of 3 s": ('{ name = "ttl", ttl = "3s" }', FAILED),
    "an early ok of a set": ('"set"', EARLY),
    "a failed timeout with a ttl of 500 ms": ('{ name = "ttl", ttl = "500ms" }', FAILED),
}


def check(case):
    return conform(REDIS + workload(case[0]), {"client.py": redis_client(case[1])})


results = dict(zip(CASES, ThreadPoolExecutor(4).map(check, CASES.values())))
for name, result in results.items():
    print(f"{name}: {summary(result):.200}")
    if name.startswith("control") and result["exit"] != 1:
        not_set_up("a control's mistake was not found")
missed = [name for name, result in results.items() if result["exit"] == 0]
finish(not missed, f"conform accepted {missed}")
