# B-708 An event's hold saved the sync that a slow disk had stalled

Status: fixed.

An independent test of the faults found it. A script stalled a sync, held the node at a log line, and cut the power. Nothing was lost, and a store that acknowledges before it syncs passed. Without the hold it was a violation.

A thread that waits for FUSE can't be frozen or killed, so a pause and a kill first completed every sync in flight.

A pause leaves slowed syncs held. It has settled once every thread is either stopped or blocked in the kernel. A blocked thread may wake when the stall ends, but stops before it returns to the store's code, so the probe allows it to wake and still bounds the node's CPU time. Without the cgroup freezer each thread gets its own SIGSTOP, since Linux may give the process's signal to the blocked one.

Three siblings were fixed with it. A kill ends a stalled sync without saving it, as if the store had died just before the call. Background write-back waits for the stall. Read errors can't be injected while a sync is held, so a required step that ends a stall in that way does not count.

The test is `as_root_a_stalled_sync_outlasts_a_pause_a_hold_and_a_sync_of_everything`. `as_root_a_stalled_sync_ends_with_the_heal_and_is_lost_with_the_power` had asserted that a pause and a kill save the data, and asserts that they don't. Saving a failed node's disk while it runs still ends its stalls.
