# D-551 A step for the `current-leader` fell on the deposed leader

Status: fixed.

A script paused ZooKeeper's leader until another was elected, and 5 ms later paused the `current-leader`. That was the old leader again in 7 of 25 episodes, and the runs passed. A tester of the fixes found it,
and also that the role could be bound to a leader that had exited at a disk error.

[D-454's fix](D-454-current-leader-in-an-election.md) asked the adapter afresh, and the woken node still said that it led. The fix also took a node for dead only if a step had killed it.

A step that follows a `leader-among` or `leader-outside` event by less than 100 ms now takes the leader that the event found, unless a step holds that node. Any other step asks the adapter.
A node that has been replaced as leader during the script counts only once it has been named for 2 s, or if a step holds its successor. A node that a step holds must also report that its store has not stopped.

Tests: `a_step_for_the_current_leader_does_not_fall_on_a_deposed_one_that_has_just_woken` and `a_step_for_the_current_leader_does_not_fall_on_one_that_exited_at_a_disk_error` in `crates/run/nemesis/tests/runs.rs`.

A second tester showed that this wait put a kill off past the moment of a store's bug, so that a violation passed. A node whose last fault was a kill can't be claiming an earlier leadership, and is no longer waited for.
The test is `a_step_for_the_current_leader_does_not_wait_for_one_that_was_restarted_and_leads_again`. [D-661](D-661-fault-on-a-restarted-leader.md) has since widened that rule.

Cost: a step can begin up to 2 s late if a leader that was paused or cut off is elected again. An adapter names one leader, so a deposed node that it names for over 2 s can't be told from one that was elected again.
