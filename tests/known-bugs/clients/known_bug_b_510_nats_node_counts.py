#!/usr/bin/env python3
"""The NATS adapters never find a healthy cluster of more than five servers ready, nor `nats-stream` a single server.

They ask for as many replicas as there are nodes, and NATS allows five. One server's consumer has no `cluster`, which is taken for "no leader yet".
`nats-log` on one server is invalid too, since its final polls wait for a consumer with a `cluster`.
Neither the plan's rules nor the documents name a limit. Control: three servers. Refusing the plan (exit 2) is right too.
"""

from support import finish, nats, not_set_up, require, run, summary

require("nats-server-2.15.3")
QUEUE = '[workload]\nmodel = "at-least-once-queue"\nkeys = 2\nworkers = 20\nrate = 200\nduration = "3s"\n'
control, *cases = (
    run(nats(nodes, adapter='kind = "nats-stream"').replace('"25s"', '"15s"') + QUEUE) for nodes in (3, 1, 7)
)
if control.get("verdict") != "pass":
    not_set_up("three servers gave " + summary(control))
finish(
    all(case["exit"] in (0, 2) for case in cases),
    f"1 server: {summary(cases[0]):.110}; 7 servers: {summary(cases[1]):.110}",
)
