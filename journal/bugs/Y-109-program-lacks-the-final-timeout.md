# Y-109 An adapter program never got the final reads' longer timeout

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** With a `timeout` of 150 ms, a correct store whose final reads took 300 ms got `no-recovery`, but only through a program.
- **Cause.** Each request's `timeout_ms` was the plan's.
- **Fix.** The driver tells a client each call's timeout. A program's late success and its silence are judged by that too.
- **Tests.** `a_request_has_its_callers_timeout`.
- **Cost and limits.** The Python and Java libraries give a client its timeout as it connects, so an idle client of the load may time out once before it is replaced.
