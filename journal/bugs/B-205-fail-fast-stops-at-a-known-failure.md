# B-205 `--fail-fast` cut a run short for a known failure

Status: fixed.

An independent test of the verdict found it. With `--allow-known --fail-fast`, a run whose only violation was known stopped at it, and exited with 5 for that.

The controller knew only that some key was violated. It reads the kinds that the checkers have confirmed, and stops only for one that the plan does not list. Batches and fresh clusters go on after a known failure too.

Cost: `--fail-fast` may stop later than it could. A crash's message is read only at the end, so a crash with the status of a known one does not stop the run. Nor does a new crash after a known one, or a new anomaly on a key that has a known one.

Test: `as_root_fail_fast_goes_on_after_a_known_violation_even_to_a_fresh_cluster`, in `e2e::runs`.
