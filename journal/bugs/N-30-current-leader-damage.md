# N-30 Power losses of successive current leaders counted as one damaged disk

Status: fixed.

With `syncs = false` and `damaged_disks = 1`, a script cut the power of the leader and then of the current leader. The budget took the current leader
for the first, so two disks were damaged.

Damage to a current leader is now counted when its step binds the node. If that is more than the store tolerates the step is not injected, which makes
the run invalid unless the script is optional. A successor learns of the node from its exposure ([N-1](N-1-later-fault-excuses-crash.md)). We did not
refuse such scripts, since they are right for a store that tolerates the damage.

Test: `the_damage_to_a_current_leader_counts_against_the_node_that_had_it` in `crates/run/nemesis/tests`.
