# N-28 More disks failed at once than the store tolerates

Status: fixed.

With `failing_disks = 1`, the search had errors on two nodes' disks at once. The schedulers and the plan's validation each counted the nodes of one
step.

A step now enters only if its kind's nodes in force, with its own, are within the limit, and otherwise waits as it does for a clash
(`nemesis/src/episode/tolerance.rs`). We first also refused a script in which two steps are certain to exceed the limit. Schedules that earlier releases
saved have such scripts, and [must go on loading](../../docs/stability.md), so their steps wait too.

Test: `no_more_disks_fail_at_once_than_the_store_tolerates` in `crates/run/nemesis/tests`.
