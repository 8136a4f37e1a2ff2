# C-9 A dead queue or key ended invalid, and one that returned late passed

Status: fixed.

After a restart one queue refused everything, or one queue or register refused only reads. The run was invalid when its drain or final reads failed, and passed if the queue came back after three times `ready.heal`.

There were three causes. Drivers tracked only the keys whose writes failed. A driver with no recent success was taken to be cut off, so its keys were ignored, although it has no success either if its only home key is dead.
And the controller made every failed final read or drain a problem of the tester.

Drivers now track reads and dequeues in a second list. A group model's read may need a client's state, so it is not retried, and its group waits while the load's own reads keep failing.
A driver that has had no success connects to the nodes by TCP, and its keys count if a node accepts. A refusal was not used as that proof, since an adapter reports a failed connection in the same way.
At first that blamed the store for [a broken client](D-73-wedged-client-blames-store.md).

When the final reads or the drain are given up, each driver lists the requests that kept failing (`driver/src/unanswered.rs`). The controller has the clients replaced, and the reads made again, until one request has failed for `ready.heal`
of the time in which its driver was sending. The driver must reach the node by TCP, and that kind of request must have succeeded elsewhere. The nemesis then restarts any node that is [owed that](N-9-no-restart-after-disk-fault.md),
and the reads begin again. Otherwise it journals a store failure, unless a fault is left or a node had an incident meanwhile.

If the new clients succeed, the run stays invalid: a broken client and a store that recovered late look the same. So does a run in which a replica answers but never catches up, since lag is legal.

Tests of the load: `as_root_a_register_that_can_no_longer_be_read_is_a_store_failure`, `as_root_a_queue_that_refuses_dequeues_is_a_store_failure`, `as_root_a_drivers_only_queue_that_returns_late_is_a_store_failure` and
`as_root_a_shard_of_groups_that_can_be_read_only_after_the_limit_is_a_store_failure`. Of the final reads: `as_root_a_register_that_only_its_final_read_finds_unreadable_is_a_store_failure`,
`as_root_a_queue_that_only_the_drain_finds_unreadable_is_a_store_failure` and `as_root_a_retired_group_that_can_no_longer_be_read_is_a_store_failure`. The controls are `as_root_a_client_that_alone_fails_at_a_final_read_is_no_store_failure` and
`an_unanswered_final_read_is_a_store_failure_unless_a_restart_is_owed_or_a_machine_was_out`.

Cost: up to 20 retried reads a second from each driver while reads fail. A group whose reads failed can delay the next fault by up to a quarter of `ready.heal`. A run whose final reads fail lasts at least `ready.heal` longer.
The controller has three new requests, `ListUnanswered`, `Reconnect` and `ReportUnanswered`.
