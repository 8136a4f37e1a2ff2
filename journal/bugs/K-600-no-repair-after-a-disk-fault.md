# K-600 A damaged node that exited during a disk fault did not get the plan's `repair`

Status: fixed.

It was a lead from reading, and the nemesis's simulation reproduced it. A store that needs its `repair` would have refused its disk once more.

- **Cause.** A `disk-error` or `disk-full` step holds its nodes, so the step's heal starts a store that has exited. Only the watchdog's poll arranged a repair.
- **Fix.** Both call `Watchdog::arrange_repair`.
- **Test.** `a_damaged_node_that_exits_during_a_disk_error_gets_the_plans_repair`.
