#!/usr/bin/env python3
"""`faultline check RUN` counts other unobserved writes than the run did, if some keys were violated."""

from rig import control, faultline, finish, refstore, run, workload

plan = refstore(bug="follower-reads") + workload('"register"', seconds=12, rate=500, workers=50)
live = control(run(plan + '[faults]\nkinds = ["pause"]', {}, "--seed=1"), "violation")
again = control(faultline("check", live["folder"]), "violation")
finish(live["writes"] == again["writes"], f"the run counts {live['writes']}, and `check` counts {again['writes']}")
