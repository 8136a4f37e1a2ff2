# X-205 An expected exit after the crash in a first start was a store failure

Status: fixed, but for an entry of `expected_exits` that has `after`.

- **Found by** an independent tester.
- **How it showed.** A store cleared its half-formatted disk and exited with a code in `expected_exits`. That was a `first-start` failure.
- **Cause.** The start took any exit for the store's end.
- **Fix.** After the crash, a node whose exit the plan expects at any time is started again. An entry with `after` still does not apply, since no event tells the verdict of that crash.
- **Test.** `an_exit_that_the_plan_expects_is_no_failure_of_the_first_start`. The rest is `known_bug_x_205_an_exit_that_the_plan_expects_after_a_kill_is_no_failure_of_the_first_start`.
