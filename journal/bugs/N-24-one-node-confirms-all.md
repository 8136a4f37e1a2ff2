# N-24 One node confirmed a disk fault on all

Status: fixed.

A plan asked for a disk error on all three nodes, and only n1 ever used its disk. The run passed, and listed a confirmed "disk-error of n1 n2 n3". One node's evidence confirms such a fault, and coverage was taken from the nodes that it was aimed at.

The journal now has the nodes that met each fault (`Injection::met`), as it had those of a crash point. They are asked once more after the heal, so that a late request counts. The result lists only those nodes. That holds for disk faults, resets, clock faults and damage.

A named target or a script's step needs one disk fault, crash point or reset that over half of its nodes met (`results/src/journal/reach.rs`). Requiring all of them would make correct stores invalid: once a majority has crashed or failed, the rest may have nothing more to write. Nodes that serve no client count only if the fault has no others.

That rule made a correct store invalid by chance: the reference store's one `disk-full` on all three nodes left a little room, which only n2 used up. So `nemesis/src/schedule/owed.rs` draws a named target that fell short again, up to 4 times, and `a_named_target_that_fell_short_is_aimed_at_again` shows that. A script's step is not repeated unless the script says so.

The rule's test is `a_step_or_a_named_target_is_covered_only_if_most_of_its_nodes_met_the_fault` in `nemesis/tests/reach`. The cost is that a script which arms a crash point on all nodes, for an event that only one of them has, is now invalid unless it is `optional`. The reason says to aim it at the nodes that can meet it. The journal's format gains an optional field.

The rule's test fails if either `Injection::met` or the shortfall is ignored, and the second test fails if nothing is drawn again.
