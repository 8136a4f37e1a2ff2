# G-123 A `readiness` command that waits escaped `objectives.recovery`

Status: fixed.

An independent test of the core found it. A restarted node forwarded requests at once and caught up after 6 s. Its `readiness` command waited for that, as `rabbitmqctl await_startup` does, and the run met an objective of 2 s.
Since [B-408](B-408-frozen-nemesis-with-a-recovery-limit.md) a late yes counts only if a no bears it out, and this store never said no.

To count every late yes would blame a store whose check is slow by itself, or hangs on a connection that the fault broke. So the nemesis begins a second check as the objective ends, and a third once the store is ready.
It logs a refusal for the time that the second took beyond twice the third's and 250 ms (`nemesis/src/episode/held_checks.rs`).

The test is `a_check_that_the_store_holds_beyond_the_objective_is_a_refusal_and_a_slow_check_is_none`. The cost is two more checks in a recovery that is late.

Each new test was seen to fail with the fix taken out. The script that showed the bug on the real programs no longer does.
