# L-9 A run on an overloaded machine can end `incomplete` before its first operation, and one store failure in the packet audit is unexplained

Status: open.

A run of 10,000 workers at a load average near 100 ended `incomplete` with no operations, and so did a local run of 121 nodes on four cores. Neither
run's logs were kept.

By reading, a run ends that way if both controllers lose their leases, or take over 15 s to start, before the load begins. Nothing replaces them, so
the record gets no manifest. No operation is missing then, and the verdict should be `invalid`. `runs
roles::known_bug_l_9_a_run_whose_controllers_stall_before_the_load_is_not_incomplete` shows that by freezing both. That this was the cause of either
run is not confirmed: another run of 121 nodes on four cores began its load, and had reached no verdict when it was stopped after 130 s.

Separately, in the packet audit's scenario `lost`, a store with `ack-before-fsync` accepted no write of one key for 30 s after a power loss. The
seeded bug is the likely cause. That has not been investigated further, and has no test.
