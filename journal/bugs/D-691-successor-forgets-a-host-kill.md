# D-691 A successor nemesis did not wait for the store to recover from a kill from the host

Status: fixed.

The fix of [D-613](D-613-planned-kill-after-host-kill.md) left this gap, and its author found it. The host kills a node, the nemesis journals the exit, and the nemesis is then replaced.
The successor injected the plan's next kill while the node was still catching up, and did not count the two together. A correct store could then lose data and be blamed.

The nodes that had not recovered were only in the nemesis's memory, and a successor skips every exit that has been dealt with. The journal's crashes are not enough to rebuild the list, since they lack orderly stops and do not say whether the store has been ready since.

The list is now in the coordination store, under `faults/unrecovered-stops`. It is written before the exit counts as dealt with, and again once the store has been seen ready.

The test is `a_successor_knows_of_a_kill_from_the_host_from_which_the_store_has_not_recovered`, in `nemesis/tests/unplanned_kills`.

Cost: two more writes for each such exit. If the second is lost, a successor checks readiness once more before its first episode.
