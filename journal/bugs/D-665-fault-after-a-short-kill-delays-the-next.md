# D-665 A harmless fault that began just after a short kill put off the next kill, and a violation passed

Status: fixed.

A tester of the fixes found it. The leader was killed for 0.3 s, a delay of 2 ms began on it 0.25 s after its restart, and its successor was first seen later still.
The kill of the `current-leader` was due 2 s after the restart and came at 3.9 s. A store that loses its log if killed within 2.8 s of a restart passed 5 runs of 5.

[D-661's fix](D-661-fault-on-a-restarted-leader.md) waits for a restarted node if any fault began on it between its restart and its replacement. But a process that has not led yet can't be deposed.
Such a fault now counts only if a survey named the node as leader between those two times.

A pause, a partition, a client cut and a crash point count regardless. They cut the node off at once, and surveys are 250 ms apart, so the node may have led unseen. A step then waits up to 2 s, since it must not fall on a deposed leader.

The test is `a_step_for_the_current_leader_waits_for_a_restarted_one_only_if_it_may_have_led_since` in `crates/run/nemesis/tests/runs.rs`.
