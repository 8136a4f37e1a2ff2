# D-661 Any fault that began on a killed leader put off the next kill, and a violation passed

Status: fixed.

A tester of the fixes found it. A store lost its log if it was killed within 1.5 s of a restart. The script killed the leader, and then the `current-leader` 0.8 s after the restart.
With a delay of 2 ms that began on the leader while it was dead, the second kill came 2.2 s after the restart, and 5 runs of 5 passed.

A step waits 2 s for a leader that was replaced, since it may be claiming its earlier leadership. [D-551's fix](D-551-current-leader-was-deposed.md) spared a restarted node that wait only if a kill was the last fault to begin on it.

A restarted node is now waited for only if some fault began on it after the restart and before it was last replaced. A wipe or other damage to its disk counts as a restart, and so does a `restart`, an `upgrade` or a `downgrade`.
A crash point that was not reached no longer does. To ask only whether the restart came after the replacement would not do: a node can be back from a short kill before its successor is seen.

The test is `a_step_for_the_current_leader_does_not_wait_for_a_restarted_one_whatever_else_has_begun_on_it` in `crates/run/nemesis/tests/runs.rs`.
`a_step_for_the_current_leader_does_not_fall_on_one_that_was_deposed_after_its_restart` keeps the wait where it is needed.
