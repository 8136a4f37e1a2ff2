# D-534 A pause that followed a power loss raced its restart, and made a correct store's run invalid

Status: fixed.

A tester of the clients found it, on busy cores. [D-413](D-413-first-round-loses-a-fault.md)'s fix puts such a pause at the power loss's end. A step that close waited only until the heal had begun, and the two faults don't clash, so it met a node that was still down if the restart had to wait for a poll of another node.
The first round has no retry: "the store never reached the planned pause". No run passed by it.

A pause or a kill that follows a power loss now waits until that has been healed.

The test is `a_fault_that_follows_a_power_loss_in_the_first_round_waits_for_the_restart` in `nemesis/tests/runs.rs`.

Cost: in a script too, a pause or a kill that is under 100 ms after a power loss's end may come later, by the time that the restart takes.
