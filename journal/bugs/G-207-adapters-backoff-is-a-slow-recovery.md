# G-207 An adapter's own backoff was taken for a slow recovery

Status: fixed.

An independent test of the fix of [G-123](G-123-waiting-readiness-escapes-the-objective.md) found it. A store was ready at once, and its adapter waited 4 s to reconnect. The second check went to the same program and waited too, so the store missed `objectives.recovery`.

The second and third checks then ran only the plan's `readiness` commands, which are new processes. That caused [G-222](G-222-waiting-prepare-hides-a-slow-recovery.md), so they now ask a new adapter too.
The test is a case of `a_check_that_the_store_holds_beyond_the_objective_is_a_refusal_and_a_slow_check_is_none`.
