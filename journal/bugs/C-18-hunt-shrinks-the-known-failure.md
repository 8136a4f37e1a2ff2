# C-18 `hunt --shrink` shrank the known failure, and showed the plan as the new one's

Status: fixed.

The hunt named no signature, `shrink` took the run's first failure whether it was known or not, and the plan was attached to every finding of the run.

The hunt now shrinks for the new signatures that the run was the first to show, and attaches the result only to those. `faultline shrink` also prefers a run's new failures. If the run has other failures
that are known, its trials go on after a failure, since the known one could end each before the new one shows. Such trials take longer.

Test: `a_hunt_shrinks_for_the_new_failure_and_not_for_the_known_one` in `e2e/tests/tools/hunt.rs`.
