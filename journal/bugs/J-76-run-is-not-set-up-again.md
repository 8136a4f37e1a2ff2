# J-76 A run that is left with no controller is not set up again

Status: open.

A review of the journal found it. A run ends with no pass if both controllers take over 15 s to start, if a launch's replies are lost and neither started, or if both controllers' machines are lost at once. One whose etcd is lost while it is saved is `incomplete`.

- **Fixed: the loss of both clocks.** Their successor [takes the time from a controller](../clock-bounds.md#losing-the-reference). The tests are `the_time_outlives_the_loss_of_every_clock_and_does_not_run_backwards` and `a_run_passes_although_both_clocks_are_killed_at_once`.
- **What is open.** Only a controller starts a controller, so the agents or the attached command would have to. `known_bug_j_76_a_run_survives_the_loss_of_both_clocks` is expected to fail.
  It loses both clocks' machines, which also have both controllers.
