# F-2 A store that missed its recovery limit while the nemesis was being replaced could pass

Status: fixed.

A store was down for 14 s against a limit of 6 s, and passed because the nemesis died twice meanwhile. The start of the wait was only in memory, so
each successor gave the store a whole limit. The same held for the wait for service in a recovery window.

The start of the wait is now in the coordination store (`nemesis/src/supervise/recovery_timer.rs`), and a successor continues the wait. Two
rules keep that from blaming a correct store. The successor watches for at least a quarter of the limit, since the store may have recovered unobserved
and be holding an election now. A store that recovers only in that quarter makes the run `invalid`. And if the successor has to start a node, the limit
begins again, since nothing restarted that node while there was no nemesis.

That first fix left three ways to pass. A store whose limit ended during the failover, and that had recovered at the successor's first look, was taken to be in
time. A wait was noted only after 250 ms. And the note was deleted before a missed limit had been journalled, which can take 5 s.

So a wait for readiness is now noted at once, and the note stays until the store has served or its failure is journalled. And each driver keeps a snapshot of
what the store has served, every 100 ms for two minutes (`driver/src/service_log.rs`). A nemesis that first sees a recovery after its limit asks for the
snapshots from 200 ms after that limit, and judges them as it does a live report. That also covers a nemesis that stalled, and a lost controller, which forwards no reports.
If the whole store had served by then, the run goes on. If not, or if no driver is left that knows, the run is `invalid`. The store is not blamed, since nobody checked
its machines and its network meanwhile. We chose the drivers over the record because the record's analysis does not know which keys were waiting.

Tests, in `nemesis/tests/recoveries`: `a_new_nemesis_does_not_give_the_store_a_new_limit_to_be_ready_in` and `…_to_serve_in`,
`a_store_that_misses_its_limit_while_there_is_no_nemesis_does_not_pass`, `a_wait_is_inherited_from_its_first_moment_to_its_last`, and
`a_store_passes_across_a_long_failover_only_if_the_drivers_saw_it_serve_in_time`, which has the controls. With real drivers, `runs roles::` has
`a_store_that_recovers_late_does_not_pass_although_no_nemesis_saw_that` and its control. A draft took the planned end of a window for a limit that had gone
unwatched, if a restart had outlasted it. `a_shard_that_serves_once_it_is_restarted_early_in_a_window_leaves_no_limit_unwatched` guards against that.

A review found two more ways to pass. With `serves = "leader"`, or a group that serves no clients, the store's service says nothing of its other nodes, and one that was ready 3 s late
passed. Such a run is now `invalid` if its limit for readiness ended with no nemesis, unless [a driver found it ready](D-200-unready-during-failover.md). And the snapshots of a stalled driver omit its
waiting key, which then seemed served. They are no longer kept (`a_key_that_was_waiting_when_its_driver_stalled_is_still_waiting` in `driver`).
`a_correct_store_passes_whenever_its_nemesis_is_lost` looks for a note that outlives its wait.

Cost: two writes to the coordination store for each episode, 1,200 snapshots in each driver, and one more request each to drivers and the nemesis. If the limit for readiness ends
with no nemesis, a store that was ready in time and served only after that limit is `invalid`.
A nemesis that is lost between a heal and its note leaves a fault that does not count, and whose recovery is timed from the successor's heal.
