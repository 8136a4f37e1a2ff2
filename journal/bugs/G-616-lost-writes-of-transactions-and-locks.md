# G-616 `writes.lost` is 0 for transactions and locks

Status: fixed.

An independent test of the group models found it. A restart emptied the store, which lost 854 values of transactions, or 17 resources of locks. Each run was a violation, but `writes.lost` was 0, and the locks' kind was `stale-read`.

A violated group counted a loss only if its model had a counter for that, or its kind was `lost-write`. Neither model had the counter, a transaction's kinds are Adya's, and a lock's diagnosis did not look past its witness.

A violated group that has had a final read now counts the acknowledged writes that its last read lacks. For a lock, those are the writes with a greater token than that read saw, and a witness of one is a `lost-write`. Transactions keep their kinds, and count only at a level that respects real time, since the other levels allow such a read. A group with a loss is read again after the last heal, so a value that comes back is not counted. A legal group costs nothing more.

The count is of writes, so it includes those that a later, equally lost write had replaced. The case that showed the bug now gives 1,262 for a store that held 862 values, and 125 for 19 resources.

A lock that has had no final read is still a `stale-read`, since the token may yet come back.

Tests: `each_write_that_a_lock_lost_is_counted` and `each_write_that_transactions_lost_is_counted` in `crates/check/analysis/src/streaming/groups.rs`, and `each_anomaly_is_named` in `crates/check/checker/tests/lock.rs`. That test had called a resource that ends as `null` a stale read. Its stale read now has a later read that sees the token.
