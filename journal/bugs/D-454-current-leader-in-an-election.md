# D-454 A step for the `current-leader` fell on the dead leader

Status: fixed.

A script killed the leader, and 200 ms later cut off the `current-leader`. The cut fell on the dead node, and the run passed although no leader was ever
cut off. A tester of the faults found it.

The role was bound to the last leader that the adapter had ever named, or else to the first node.

In a script that is not optional, the first step or event that names the role now asks the adapter, and waits up to its `within` for a leader that no
step holds down. If there is none, the step is not injected, which makes the run invalid. An optional script promises no step, and is bound as before.

Test: `a_step_for_the_current_leader_waits_for_one_and_is_not_injected_without` in `crates/run/nemesis/tests/runs.rs`.

Cost: such a step begins one query for the leader later. A leader that is cut off or paused still counts, for as long as the adapter names it.
