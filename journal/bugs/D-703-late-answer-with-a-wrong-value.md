# D-703 A run can pass although a program's late answer held another key's value

Status: fixed.

A review of the fix of [D-670](D-670-late-answer-is-thrown-away.md) found it. An answer that an adapter's program gives after the timeout was checked only for damage (`adapters/src/program/late.rs`).
So a store that answered one read 0.5 s too late, with an intact value of another key, passed. The record has that read as unknown. A built-in adapter never reads such a reply at all.

The adapter now passes on the answer's key with its values, and the driver commits them to the coordination store in pages (`driver/src/late_values.rs`). Once the drivers have closed and the record is sealed, the controller reads the record once
and strikes off each value that some operation sent to that key (`judge_late_values` in `controller/src/checking.rs`). One that is left makes the run invalid. It is no violation, since the record has no witness. This is the same for every model, and asks no checker.

An earlier fix was tried and undone. The adapter passed a late answer's key on with its values, and the driver committed them for the checkers, as it does [those of a failed call](D-520-failed-final-read-is-not-judged.md).
The test below then passed, but for the wrong reason: the correct store of `as_root_an_intact_value_may_come_after_the_timeout` was `invalid` too, for a value "to which no client sent it".
Only the checker of a group model can say what was sent to a key. A register is certified a piece at a time, and its checker rejects every value that it is asked about (`LiveCheck::never_sent`).

That attempt left out the group models, for the reason in D-670: the late polls of a correct log would exceed the 4,096 values that a driver may commit in one list. With pages, a correct toy log passed with 926 late answers that held 25,336 values, counting repeats.

The test is `as_root_another_keys_value_that_comes_after_the_timeout_is_no_pass`, with the control above, `only_a_call_that_sent_a_value_to_where_it_was_read_removes_it` in `record`, and the two in `driver::late_values`.
By hand, a toy store with late answers passed as a list, a queue, a log, a watch, transactions and weak reads, and was invalid as each once those answers were another key's.

Two limits remain, as for a failed call. A late value that was sent to its key passes even if it is stale or its write failed, since that can't be judged without recording the answer. A driver that is killed loses the values that it has yet to commit, which are those of about its last 25 ms while the coordination store answers.

Cost: a run with any late value reads its record once more, on one thread, and on a fleet collects the record before its headline and not after. A driver commits up to 524,288 distinct values, which take up to 20 MB. Any more make the run invalid, even if the store is correct.

A tester of the fix found that it had caused a regression: what a late, refused transaction had found was no longer looked at, so a damaged value there passed. Every list in a late reply is now passed on. The test is `a_late_answer_passes_on_what_a_refused_transaction_found_and_any_result_that_has_no_step`.

## The stale case

Record version 5 closes the first of those limits for reads of registers and lists, and replaces the pages in the coordination store with events ([the decision](../events-in-the-record.md)). A read that times out stays open in the
record (`driver/src/late_replies.rs`), and its late reply becomes its outcome, so a stale one is a violation with a witness. The test is `as_root_a_stale_value_that_comes_after_the_timeout_is_a_violation`.

Writes, `cas`, a FIFO queue's dequeues and the calls of group models now stay open too. We had feared a write that ends after its key's final read, but the checkers already count such a key as unread.
The tests are `as_root_a_stale_value_that_a_late_cas_found_is_a_violation` and `as_root_a_late_reply_to_a_group_models_call_is_checked`.

Three kinds of late reply stay `unknown`, as every timed-out call of a built-in adapter does, and are checked only for values that nobody sent. Recording them could convict a correct store.
One is to a session of a log, a watch or weak reads, whose later calls did not wait for it. One is an enqueue's or an at-least-once delivery, for which no drain waits. The last comes after the load.
