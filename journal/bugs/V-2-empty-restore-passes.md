# V-2 A restore that brought back nothing passed

Status: fixed.

A review of the design found it, and an independent test of the operators' tools reproduced it. With `max_staleness = "5s"` and restores under 5 s apart, each restore could drop every write before it.
The checker took the second to owe those keys from their times alone, and took reads of nothing for reads of them. The verifier had the same two mistakes.

A restore now owes a key only if a write of it had to survive the first restore that followed that write. Only a value counts as read back. The verdict also counts `max_staleness` in the time that
restores excuse, and takes a fault for hidden if any part of it lies in that time. It had looked only at the fault's beginning (V-8).
That rule alone made the scripts of `etcd-backup.toml` `invalid`, whose only partition is there to disturb a backup. So a kind that a plan has only in such scripts still counts if it began before the backup.

The tests are `a_restore_counts_only_for_a_value_that_it_had_to_keep_and_that_was_read_back`, the verifier's `a_pass_needs_one_restored_value_and_no_key_that_was_overwritten_unread`, and `checks/restores.txt`.
The reproduction gets a violation, from the restore that [the schedule adds](B-406-schedule-hides-faults.md).

Cost: a plan whose own scripts restore every `max_staleness` or so is `invalid`.
