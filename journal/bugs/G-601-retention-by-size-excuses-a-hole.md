# G-601 Retention by size excuses a hole in the middle of a log

Status: fixed.

An independent test of the group models found it. With `retention = "0s"`, a log that lost the middle third of each partition passed, since its polls ended at the hole and the next began after it. So did a consumer group that skipped messages which later polls returned.

The rule looked at one fetch, which may skip all below its first message. Such a run is now `invalid` in two cases (`checker/src/log/skips.rs`):

- after a final poll skipped a message, another reader found older ones and then skipped the same message;
- after any fetch skipped a message, every final reader returned that one or an older one.

A violation was rejected for both. Each replica removes its prefix in its own time, and a power loss may undo a removal, so no few operations prove a loss. A correct store meets these cases only if retention removes the same messages during two readers' final polls, or if every replica gets removed messages back.

The test is `retention_by_size_explains_only_the_loss_of_a_prefix`. A hole in only the last replica to be read still passed. A final reader that has skipped offsets now reads the partition again, and so meets the hole a second time (`as_root_a_hole_in_one_replica_does_not_pass_for_retention`).
