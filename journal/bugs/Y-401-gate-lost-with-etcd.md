# Y-401 A run's gate was lost with etcd, and its changed failures passed as known

Status: fixed.

A review found it. `run --against` lists the earlier build's failures in the plan as known, and compares them when the run has ended. Only etcd had the earlier build's figures. If it was rebuilt, `fleet attach --allow-known` and the fleet's lists took each of those signatures for one that the user had listed.

The plan now carries the gate into the run's facts, which are archived with it. A command that finds none in etcd reads it there, and fails if the run has a known failure and its facts can't be read. A saved `plan.toml` leaves the gate out, as it does `--build`.

Test: `as_root_a_runs_gate_outlives_its_key_in_etcd` in `e2e::fleet`.

Cost: `facts.json` has the earlier build's figures. A run of an earlier version has only the gate in etcd.
