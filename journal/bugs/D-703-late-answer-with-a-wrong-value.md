# D-703 A run can pass although a program's late answer held another key's value

Status: open.

A review of the fix of [D-670](D-670-late-answer-is-thrown-away.md) found it. An answer that an adapter's program gives after the timeout is checked only for damage (`adapters/src/program/late.rs`).
So a store that answers one read 0.5 s too late, with an intact value of another key, passes. The record has that read as unknown. A built-in adapter never reads such a reply at all.

One fix was tried and undone. The adapter passed a late answer's key on with its values, and the driver committed them for the checkers, as it does [those of a failed call](D-520-failed-final-read-is-not-judged.md).
The test below then passed, but for the wrong reason: the correct store of `as_root_an_intact_value_may_come_after_the_timeout` was `invalid` too, for a value "to which no client sent it".
Only the checker of a group model can say what was sent to a key. A register is certified a piece at a time, and its checker rejects every value that it is asked about (`LiveCheck::never_sent`).

The attempt left out the group models, for the reason in D-670: the late polls of a correct log would exceed the 4,096 values that a driver may commit, and its run would be invalid.

What is left: for registers, lists and queues, look a late value up in the record, which has every write. For the group models, bound the late values without ruling out a correct log's pass.
A late value that is merely stale can't be judged without recording the answer.

Test: `as_root_known_bug_d_703_another_keys_value_that_comes_after_the_timeout_is_no_pass`.
