# D-270 A nemesis that was lost while the final reads' limit ran turned a store failure into an invalid run

Status: fixed.

In the scenario `unreadable-without-nemesis` of `tests/promises`, one key refuses its final read, and the nemesis is killed while the drivers retry it for `store.ready.heal`. The run was `invalid`, and without the loss it is
a `store-failure`. That breaks the promise that the loss of one role leaves the verdict right. The run never passed.

The successor had not watched the store's machines for the whole limit, so [it rightly blamed nobody](D-180-successor-ignores-final-reads.md). But the controller took that for the last word. `unreadable-at-last` held only because
its nemesis is replaced before the limit begins.

The controller now runs the limit again if the nemesis that answers is not the one that was there at its start, three times at most. The nemesis could have asked for that with the reply that it gives after a restart of nodes. That was rejected,
since after that reply the final reads begin anew and may end in a pass. Here they have been given up already, so a key that returns in the second limit leaves the run invalid.
A first version also asked the drivers again whether any request was failing, and gave up: they list only the failures since they were last asked.

The test is `as_root_an_unreadable_register_is_a_store_failure_although_the_nemesis_is_lost_within_the_limit`, and its control `as_root_a_client_that_alone_fails_at_a_final_read_is_no_store_failure`.

Cost: such a run lasts one more limit.
