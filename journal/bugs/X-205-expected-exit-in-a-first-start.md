# X-205 An expected exit after the crash in a first start was a store failure

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A store cleared its half-formatted disk and exited with a code in `expected_exits`. That was a `first-start` failure.
- **Cause.** The start took any exit for the store's end.
- **Fix.** After the crash, a node whose exit the plan expects is started again. Until the load begins, an entry with `after` applies as it does after a kill, and also as after a power loss if `first_start` allows one (`verdict/src/attribution/recent_faults.rs`).
- **Tests.** `an_exit_that_the_plan_expects_is_no_failure_of_the_first_start`, its twin for `after`, and the golden `attribution/first_start.txt`.
- **Why no report listed the test of the open part.** It was in `runs/first_start.rs`, which no `mod` named, so it and two other tests had never been compiled. They belong to `runs/first_starts.rs`.
