# D-151 A stale read of `null` was called a lost write if the key was deleted later

Status: fixed.

A register's write counts as lost if another node later agrees on the old value. If that value was `null`, a correct read after any later delete counted as agreement. So a store with only stale reads
got the signature `register/lost-write` too. It showed when [every anomaly of a key](L-3-new-anomaly-on-a-known-key.md) was named, with the seeded bug `deposed-leader-reads`.

A read now agrees only if it ended before the next delete began (`checker/src/register/diagnosis.rs`). Only the name changes, and never the verdict.

Test: `a_null_after_a_later_delete_does_not_show_a_loss` in `checker/tests/diagnoses.rs`.
