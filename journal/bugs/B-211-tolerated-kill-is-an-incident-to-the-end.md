# B-211 A tolerated kill by the host was an incident until the load ended

Status: fixed.

An independent test of the verdict found it. The host killed a node after the last fault. The node was back within a second, but the run was `invalid`, with "only 4.3s of the planned 16s" outside incidents.
The incident ended at the next readiness check, which only a new batch of faults made.

The fix is [B-204](B-204-one-exit-ends-the-latency-limit.md)'s check after each exit, and the test is `the_store_is_found_ready_again_after_an_exit_between_faults` in the nemesis.
