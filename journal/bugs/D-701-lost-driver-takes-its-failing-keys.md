# D-701 A run can pass although a key's writes were failing for a driver that was lost

Status: open.

A review of the fix of [D-602](D-602-key-fails-as-the-load-ends.md) found it. The keys that wait for a write are listed only in their driver's memory (`driver/src/unserved.rs`).
If that driver is lost as the load ends, its successor has nothing to retry, and answers that every key was served. A key that takes no writes then goes unnoticed. Its acknowledged writes are still checked.

One fix was tried, for registers and lists, and not kept. Each driver committed its list when it was told to stop, and its successor retried those keys. That passed the test below, but failed the same test with the driver killed before the stop, so the bug remained.
It did nothing for queues or the group models either, and it put the coordination store in the way of every stop with a key waiting. It would also have had to clear the list, so that no successor writes after the final reads.

To rule out a pass whenever a driver is lost late would make the runs of correct stores invalid, and a run is meant to survive that loss.

What is left: have the checkers list the keys whose last write in the record did not succeed, and give those to the drivers to retry. A list that each driver commits during the load would still lack the last failures.
The checkers' list changes the protocol between the roles, and would need a test at the controller in place of this one.

Test: `known_bug_d_701_a_key_that_was_failing_for_a_lost_driver_is_retried_by_its_successor` in `driver`. It shows the successor's answer, and not a whole run.
