# J-78 One unconfirmed fault over an upgrade makes the run invalid

Status: fixed.

- **Found by** a review of [D-320](D-320-retried-upgrade.md). It is also listed as W-86. On a shared host about 1 fault in 100 is unconfirmed.
- **Cause.** An upgrade stays, so a script's retry can't do it again.
- **Fix.** If the fault has failed before the upgrade begins, the upgrade is left to the retry. If it fails later, the nemesis waits for the store to recover and then ends the segment, and a fresh cluster carries out the plan.
  The verdict still refuses a retry on an upgraded node.
- **Tests.** `an_upgrade_is_left_to_the_retry_if_a_fault_that_was_to_overlap_it_has_failed` and `only_a_fresh_cluster_makes_up_for_a_fault_that_an_upgrade_missed`.
- **Cost.** A fault that can never take effect uses up to 10 segments, or `tester.max_extension`, before the run is `invalid`.
