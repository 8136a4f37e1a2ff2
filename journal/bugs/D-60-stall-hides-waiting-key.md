# D-60 A stall of the tester for about a second let a shard that stayed read-only pass

Status: fixed.

On a busy machine, 4 of 9 runs of a store with a read-only shard had no `store-failure`, one of them with registers. The drivers were still retrying the shard's keys when the nemesis ended its wait.

A driver left its waiting key out of a report if it had issued nothing for one `workload.timeout`, and the nemesis takes a report with no key to mean that every key is served. A report comes from a snapshot that must first be in the record,
so slow recorders alone can make it look that old, and for every driver at once. That cause is inferred from the code, since the reports are not logged.

The key is now left out only after half of `ready.heal`, as it already was for a driver that gets no answers. A longer stall of one driver still leaves the check to the other drivers' keys.

The test is `a_brief_stall_does_not_make_a_waiting_key_look_served`.
