#!/usr/bin/env python3
"""`faultline compare` shows no setting that differs for two runs with other workers, keys and faults."""

from rig import control, faultline, finish, refstore, run, workload

pauses = 'keys = 7\n[faults]\nkinds = ["pause"]\nhold = "200ms..300ms"'
loads = workload('"register"'), workload('"register"', pauses, workers=3)
runs = [control(run(refstore(nodes=1) + load, {}, "--seed=1"), "pass", "invalid") for load in loads]
settings = faultline("compare", *(it["folder"] for it in runs))["settings"]
finish(settings, f"the settings that differ are {settings}")
