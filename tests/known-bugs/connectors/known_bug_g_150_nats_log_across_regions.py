#!/usr/bin/env python3
"""A healthy NATS with no faults, whose three regions are 110 ms apart, is `invalid` under `nats-log` at the default timeout.

A write needs about two round trips, 440 ms, of the 1 s allowed. But the adapter abandons an attempt at
a send after a third of the timeout, and a poll of a replica creates and deletes consumers until one lands there.
Control: `nats-kv`, whose writes take the same path, passes with the same network and timeout. The script takes about 4 minutes.
"""

from rig import control, finish, nats, require, run, summary, workload

require("nats-server-2.15.3")
REGIONS = '[network]\nregions.a.nodes = "n1"\nregions.b.nodes = "n2"\nregions.c.nodes = "n3"\nbetween_regions = { delay = "110ms" }\n'


def plan(kind, model):
    return nats(adapter=f'kind = "{kind}"') + REGIONS + workload(model, seconds=8, rate=30, workers=40)


control(run(plan("nats-kv", '"register"')), "pass")
case = run(plan("nats-log", '"log"'))
finish(case.get("verdict") == "pass", summary(case))
