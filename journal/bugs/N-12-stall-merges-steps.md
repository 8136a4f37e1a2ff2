# N-12 A stalled nemesis injected together what a script keeps apart

Status: fixed.

A script cut the power of three nodes in turn. The nemesis was stopped for 1.7 s, every step was then due, and all three lost power at once. Each step
waited only for its own time.

A step now also waits for the heal of each step that the script is certain to end before it, and for the planned gap after that heal began. If the gap
is 100 ms or more, it also waits until half of it has passed since the heal was confirmed, which covers a stall in the middle of a heal. Shorter gaps
aim at the moments just after a heal, so they wait for no probe. In an optional script nothing waits for an action, which is meant to meet the later
faults.

Test: `a_stall_of_the_nemesis_keeps_the_order_of_a_scripts_steps_and_their_gaps` in `crates/run/nemesis/tests`.

At first a stall could still remove an overlap that the script planned: one fault was healed as the next was injected, and the run passed without the two
together. So in a script that is not optional, a heal now waits until each step that is certain to overlap its own has been in force for half of the planned
overlap. Likewise a step that is to begin 100 ms or more after another waits for half of that time. Nothing waits for a step that has no room until a heal. The test is
`a_stall_of_the_nemesis_keeps_half_of_each_overlap_and_of_the_time_between_two_starts`.

Those waits could form a cycle. A disk error left no room for a second one, a third step followed the second, and the first's heal waited for the third: a fault of 2 s lasted for 32 s.
An action that needed a heal did the same, until it timed out and was unconfirmed. So no heal waits for a step that follows a blocked step, nor, until [a retry](D-191-stall-during-an-action.md), for one that follows an unfinished action. The test is
`a_heal_does_not_wait_for_a_step_that_its_own_fault_holds_up`.

Cost: a step is late if an earlier heal was slow, and a heal is late if an overlapping injection was. An optional script, which is valid even if a step
never happens, may still lose an overlap. The result's `combinations` lists only the overlaps that occurred.
