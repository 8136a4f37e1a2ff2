# B-702 A step on an event's nodes failed more disks than the store tolerates

Status: fixed.

An independent test of the faults found it. A `disk-error` on `e.node e.others` failed all 3 disks with `failing_disks = 2`, and a correct store was blamed for a lost write.

Validation counts each party to an event as one node, and the nemesis checked the limit only when another such fault was in force.

The nemesis checks each fault on its resolved nodes before it injects it. Such a step is not injected, and the run is `invalid` and says to name fewer nodes. The test is `a_step_on_an_events_nodes_fails_no_more_disks_than_the_store_tolerates`.
