# G-619 A `log` that never again commits several partitions passes

Status: fixed.

An independent test of the group models found it, beside G-606. From its first restart on, a store refused every transaction over several partitions, and 2 runs of 2 passed.

A failed transaction is retried one partition at a time, which ends the wait for the store's recovery.

A transaction over several partitions is now one of the [obligations](../obligations.md), owed after each heal. One that fails also waits as a part of its topic, whose retry writes two partitions.

Test: `as_root_a_log_must_commit_several_partitions_after_a_restart`.
