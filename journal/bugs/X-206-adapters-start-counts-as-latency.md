# X-206 An adapter program's start counted as the store's latency

Status: fixed.

- **Found by** an independent tester. A program that took 2.7 s to start gave a store that answers in 1 ms a `latency` failure.
- **Cause.** A driver starts its program as the load begins or resumes, and waits only 2 s for it.
- **Fix.** No probe comes due until the program has answered something. That covers every start, including those after a suspension or a crash.
- **Tests.** `a_request_that_waits_for_the_adapter_to_start_is_no_probe`.
- **Cost and limits.** A program whose every answer needs the store hides a stall that has begun by its start, for up to its timeout.
