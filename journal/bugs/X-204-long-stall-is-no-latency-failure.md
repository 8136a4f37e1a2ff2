# X-204 A longer stall got a milder verdict

Status: fixed.

- **Found by** an independent tester. A node that stalled for 0.8 s at a time missed `objectives.latency`. One that stalled for 3 s was only `invalid`.
- **Cause.** A request that timed out, and the probes behind it, were logged as unanswered, which counts against a pass and never for blame.
- **Fix.** A request that the store held beyond the limit is slow, however it ends. Only a connection that breaks within the limit is still unanswered.
- **Tests.** `so_does_a_stall_in_which_every_request_times_out`. Two golden cases in `objectives.txt` expected `invalid` for such a stall, and now expect the failure.
