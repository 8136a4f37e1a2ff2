# F-15 A night's `schedule.toml`, or a plan that shipped 10,000 files, could not run on a fleet

Status: fixed.

The run claimed its machines, and then exited with 70: "etcdserver: request is too large". The plan and the hashes of its files were one value, and etcd takes 1.5 MiB in a request.

A spec of over 512 KiB is now written in pieces, and the transaction that starts the run writes their count. `RunSpec::load` reads either form.

Test: `as_root_a_plan_of_two_megabytes_runs` in `e2e/tests/fleet/sizes.rs`.
