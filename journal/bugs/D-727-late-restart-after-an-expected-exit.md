# D-727 A correct store was blamed if the tester was slow to restart a node after an expected exit

Status: fixed.

A tester of the core found it on a fleet. A node exited as the plan expected, 1 s into a recovery with a limit of 10 s, while the fleet's etcd was frozen for 7 s. The watchdog journals an exit before it restarts the node, so the node stayed down, and the store was blamed in 2 runs of 2.

A blameless exit excused a missed limit only if it came in the second half of the wait. The tester's restart of the node now counts in its place, and so does a node that is still waiting for one. The run is then `invalid`.
A restart in the first half is still no excuse, so a store that exits as expected has at least half of its limit after it.

Test: `a_store_is_not_blamed_if_a_node_is_restarted_late_after_an_expected_exit` in `nemesis/tests/recoveries`, which failed without the fix.
