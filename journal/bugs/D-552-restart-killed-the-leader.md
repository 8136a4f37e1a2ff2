# D-552 The restart after a disk fault killed a leader in a plan that kills only followers

Status: fixed.

A primary kept its data in memory, and the plan killed only followers. After a disk error the nemesis restarted the primary, and the verdict was a violation with 184 lost keys. A tester of the fixes found it.

[D-452's fix](D-452-restart-killed-every-node.md) compared how many nodes the plan kills, and not which.

A drawn kind or a scripted step now counts only if it could fall on the very nodes that are restarted. A follower's target or role covers no node that was last named as a leader, and none at all if no leader is known.
A node's name covers that node. A script's roles cover only its group, and a minority or a majority only one voting group.

Test: `a_restart_of_a_node_that_the_plan_never_kills_is_journalled` in `crates/run/nemesis/tests/recoveries`.

Cost: D-452's longer wait, and its `invalid` for a later loss, now apply to these plans too.

A tester of the fix found the mirror image: a plan that kills only the leader still covered a follower's restart. A leader's target or role now covers only the nodes that may lead. The test is `a_kill_of_the_leader_does_not_stand_for_the_restart_of_a_follower`.
