# D-703 A run can pass although a program's late answer held another key's value

Status: open.

A review of the fix of [D-670](D-670-late-answer-is-thrown-away.md) found it. An answer that an adapter's program gives after the timeout is checked only for damage (`adapters/src/program/late.rs`).
So a store that answers one read 0.5 s too late, with an intact value of another key, passes. The record has that read as unknown. A built-in adapter never reads such a reply at all.

No fix has been tried. D-670 says why these values can't all be handed to the checkers: the late polls of a correct log would exceed the 4,096 values that a driver may commit, and its run would be invalid.

What is left: pass a late answer's key on with its values, and judge them as [those of a failed call](D-466-unrecorded-value-is-not-judged.md) are. That covers only the group models, so registers, lists and queues need a check of their own.
A late value that is merely stale can't be judged without recording the answer.

Test: `as_root_known_bug_d_703_another_keys_value_that_comes_after_the_timeout_is_no_pass`.
