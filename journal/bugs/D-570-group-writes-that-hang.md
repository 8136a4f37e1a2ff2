# D-570 A run of a group model could pass although a shard's writes hung until the load ended

Status: fixed.

A tester of [D-414's fix](D-414-key-first-fails-after-the-last-window.md) found it. Every transaction of one topic hung for the last 2.4 s of the load, with a timeout of 3 s, and the verdict was `pass`.
With a timeout of 10 s, the topic could be dead for longer than `store.ready.heal`. A store that refused the same transactions got a store failure.

A part of a group was tracked only once a write of it had ended badly, whereas a single key is tracked from the write's issue. So the end of the load, and each recovery window, was blind for a whole `workload.timeout`.

The driver now keeps its writes in flight (`session/unserved.rs`). A part is reported as waiting once one has been unanswered for 250 ms, unless a later write of that part has succeeded.
After a quarter of `store.ready.heal` the part is retried, so that one lost request with a long timeout does not use up a correct store's limit. Writes in flight take none of the 32 places until then.
A write that has only hung is no failure, so its outcome still counts in the baseline against which chance is judged.

The tests are `a_group_whose_writes_hang_is_reported_before_they_time_out`, `a_part_waits_while_its_write_hangs_and_no_later_one_has_succeeded` and `a_write_that_hangs_is_retried_once_it_is_overdue_and_is_no_failure_yet`, all in `driver`.

A tester ran a correct lock store whose writes took up to 1.2 s, with `ready.heal = "4s"`. Its load of 7 s then lasted 17 to 21 s, and 1 run of 8 was invalid.

Cost: a recovery window, or the end of the load, may wait for a lost write to a group that takes no other, for up to the timeout or a quarter of `store.ready.heal`, whichever is shorter.
Reads, and commits of a consumer group's offsets, still counted only once they had ended, which is [D-600](D-600-reads-and-commits-that-hang.md).
