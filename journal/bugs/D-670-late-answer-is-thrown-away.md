# D-670 A program's late answer was thrown away, even if it showed damage

Status: fixed.

A tester of the clients found it. Redis ran behind a proxy that damaged 1 value in 50 and took 1.2 s over those replies, with a timeout of 1 s. The adapter's program passed on 12 damaged values in one run,
and answered `unreadable` 10 times in another. Both passed. An answer whose caller had stopped waiting was dropped unread.

Such an answer is now read as a prompt one would be (`adapters/src/program/late.rs`). If it is unreadable, or holds a value that is no payload, the run is invalid. The operation stays unknown in the record, so there is no witness of a violation.

A late value that is intact needed [another fix](D-703-late-answer-with-a-wrong-value.md). To hand these to the checkers, as [D-520](D-520-failed-final-read-is-not-judged.md) does, was rejected:
the late polls of a correct log can hold more than the 4,096 values that a driver may commit, and the run would be invalid.

The tests are `as_root_a_damaged_value_that_comes_after_the_timeout_is_no_pass`, with `as_root_an_intact_value_may_come_after_the_timeout` as a control, and the two about late answers in `adapters::program`.

A second tester found that the fix made a correct store's run invalid if its client timed out with `subprocess.TimeoutExpired`, or with asyncio's error before Python 3.11, and that `faultline conform` approved of that client.
The library now knows those timeouts, and `conform` objects to any that is answered `unreadable`. The tests are `test_each_timeout_of_the_standard_library_is_unknown` and `a_timeout_that_the_library_does_not_know_for_one`.

Cost: the driver copies each call of a group model that it gives to a program. A Python client whose library has a timeout error of its own, with no I/O error behind it, must list that in `unknown_errors`.
That was always the rule, but the error came too late to be noticed.
