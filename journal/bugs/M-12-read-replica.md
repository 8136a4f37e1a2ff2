# M-12 A store with read-only replicas was `invalid` at `serializable` and `snapshot-isolation`

Status: fixed.

A PostgreSQL pair with a hot standby ended with "n3 did not answer the final reads". At those levels the final transaction, which writes, always went to the last node that had shown the marker.

After the last heal every node has shown the marker by then, so the transaction now goes to any node that takes it. The read at retirement needs no marker any more, since [the later read](M-1-retired-groups.md) decides which writes are missing.

The test is `as_root_replicas_may_be_read_only_at_a_level_that_ignores_real_time`. `as_root_a_serializable_replica_that_stays_empty_is_invalid` is its control.
