# J-78 One unconfirmed fault over an upgrade makes the run invalid

Status: open.

- **Found by** a review of [D-320](D-320-retried-upgrade.md). It is also listed as W-86. On a shared host about 1 fault in 100 is unconfirmed.
- **Cause.** An upgrade stays, so a script's retry can't do it again.
- **Fixed for a fault that has failed before the upgrade begins.** The upgrade is then left to the retry. The test is `an_upgrade_is_left_to_the_retry_if_a_fault_that_was_to_overlap_it_has_failed`.
- **What is open.** A fault that fails after the upgrade has begun. Only a fresh cluster could repeat that. `known_bug_j_78_a_fault_that_fails_during_an_upgrade_is_made_up_for` shows it.
