# J-12 A node that was created again was excused by a crash point that had not fired

Status: fixed.

A review of the design found it, in what [D-710](D-710-wipe-excuses-a-crash-under-way.md) left. With `syncs = false` the excuse is logged when the crash point is armed, and covers any process that booted later. A node that is created again has booted.

`Recreating` names the nodes that are known to have lost power. An exit of any other is inconclusive, since the trigger may have fired after the last poll, and that knowledge died with the node.
A first version used `DiedInOutage`, which leaves out exactly these nodes, since their damage is counted already.

The test is `a_node_that_is_created_again_is_excused_only_by_a_crash_point_that_was_seen_to_fire` in `nemesis`. A correct store that stops after an unseen firing is `invalid`.

Each new test was seen to fail with the fix taken out.
