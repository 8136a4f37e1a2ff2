# M-16 One driver compacted updates that another's watches had yet to deliver, and the run was `invalid`

Status: fixed.

When one driver's groups lagged by 1 s, 16 to 32% of the updates reached no watch. A driver stopped its compactions at its own oldest undelivered update, but a compaction reaches every group.

In each round of a `watch` run the controller now asks the drivers for their oldest undelivered revisions, and tells them the least. No driver compacts beyond that. Leaving such updates out of the 5% limit was rejected, since a store could then
hold back events until a compaction came. The cost is one more request between the controller and each driver in each round.

The tests are `a_compaction_stops_at_the_oldest_undelivered_update_of_another_driver` and `as_root_no_driver_compacts_what_another_waits_for`.
