#!/usr/bin/env python3
"""An own model's reply of 126 nested lists ends both controllers, and leaves a result.json that Faultline can't read.

The driver accepts the reply, and the witness that holds it is then too deep for the JSON parser.
Control: with 100 lists the run is a plain violation, which faultline-verify confirms.
"""

import subprocess

from rig import FAULTLINE, REDIS, control, finish, redis_client, require, run, summary, workload

require("redis-server")
MODEL = """return { initial = 0, operations = {
  add = { step = function(total) return total + 1, total + 1 end }, get = { read = function(total) return total end } } }"""
CLIENT = """
    models = ["own"]

    def own_add(self, key, args, settings):
        return self.call("INCR", key)

    def own_get(self, key, args, settings):
        return __import__("json").loads("[" * {0} + "]" * {0}) if key == "k0" else int(self.call("GET", key) or 0)
"""


def nested(depth):
    result = run(
        REDIS + workload('{ name = "own", file = "m.lua" }'),
        {"m.lua": MODEL, "client.py": redis_client(CLIENT.format(depth))},
    )
    verified = subprocess.run(
        [FAULTLINE.with_name("faultline-verify"), result["folder"]], capture_output=True, text=True
    )
    return result, verified


result, verified = nested(100)
control(result if verified.returncode == 0 else {}, "violation")
result, verified = nested(126)
finish(
    verified.returncode != 2 and "both lost" not in summary(result),
    f"{summary(result)}; faultline-verify: {verified.stderr}",
)
