# G-5 `writes.unobserved` is 0 for locks and blind transactions

Status: fixed.

An independent test of the core found it. `writes.unobserved` is 0 for locks and blind transactions, with no note, although 114 of 315 and 237 of 1,414 writes were never read.

What it takes: Plain use.

Only the incremental check of registers counted such writes. Each check of a whole group now counts the acknowledged writes whose values no reply showed (`checker/src/unobserved.rs`), for locks, blind transactions, scans with values, `eventual` and `ttl`. A transaction counts once, if none of its values was read.

The test is `a_write_that_no_read_saw_is_counted_once_however_often_its_group_is_checked`. The count stays 0 for a team's own model, whose writes Faultline can't interpret, for a log's commits, and for scans without values.
