# D-3 A correct lock store's run could end `invalid`, with "no read succeeded" after a heal

Status: fixed.

The audit's scenario `group-end-lock` showed this once, with `--seed 3`. The reference store was partitioned, and the next fault began 0.34 s after the heal. The record had no successful read in that recovery window.

The nemesis ends a window by the drivers' reports, and the verdict judges it by the record. The record does not count a final call, but the reports did, and a group that retires during the load gets one.
That run's files were not kept, so the cause is inferred: a test shows that such a call was reported as a read.

Both sides use `Call::service` and `Call::is_buffered` in all nine models, and a comparison found these differences:

- The final call of a lock, a log, a transaction's group or a weak read counted as a read, and a transaction's as a write too.
- The final call of a lock, a watch, a transaction's group or a weak read counted as its node's answer.
- Any group's final call counted as overlapping a fault, so the nemesis did not retry a fault that the verdict then rejected.
- The record's window ends at the earliest time at which the next episode can have begun, rounded down to 1 ms. With a wide clock bound at the nemesis, that could be before the operation that had ended the window.

The drivers now leave final calls out of all three reports. The nemesis waits for the width of its clock bound and 1 ms more at the end of each window, which has no test of its own. Registers, lists and queues make no final call during the load.

The test is `a_groups_final_call_is_reported_neither_as_service_nor_as_outstanding`.
