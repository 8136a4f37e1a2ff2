# D-464 `conform` passed an adapter that retried after a timeout of its own

Status: fixed.

A tester of the adapters found it. A client with its own timeout of 5 s and one retry "kept every rule" under a plan with a timeout of 1 s. A run with a pause of 5.5 s then gave a healthy Redis a violation.

`conform` waited for three times the plan's timeout, or twice for a group model, and took an adapter that was still waiting to have sent nothing again. A run lets a program work for 10 s beyond the timeout.

`conform` now waits until the program answers or is killed as hung, as it would be in a run, and only then looks for a second effect. A built-in client is dropped at the timeout, so its wait is as before.

The test is `a_hidden_retry_after_a_timeout_that_is_longer_than_the_plans`.

Cost: about 11 s for each lost reply, for a program that has no timeout.
