# K-504 A store that trusted a failed sync's pages passed any plan without power losses

Status: fixed.

[W-24](W-24-disks-lose-too-little.md) chose one rule for each plan. Dropping the pages at the next death catches a store that acknowledged them. Keeping them until a sync has skipped them catches one that builds on them after its restart.

In a plan without power losses each node now takes the two in turn, beginning with the first. The test is `every_other_failed_sync_outlasts_a_restart_and_is_lost_once_the_store_has_built_on_it`.
Cost: a store with that flaw can now fail a plan that it passed, as it could on Linux under memory pressure.
