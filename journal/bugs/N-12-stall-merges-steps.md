# N-12 A stalled nemesis injected together what a script keeps apart

Status: fixed.

A script cut the power of three nodes in turn. The nemesis was stopped for 1.7 s, every step was then due, and all three lost power at once. Each step
waited only for its own time.

A step now also waits for the heal of each step that the script is certain to end before it, and for the planned gap after that heal began. If the gap
is 100 ms or more, it also waits until half of it has passed since the heal was confirmed, which covers a stall in the middle of a heal. Shorter gaps
aim at the moments just after a heal, so they wait for no probe. In an optional script nothing waits for an action, which is meant to meet the later
faults.

Test: `a_stall_of_the_nemesis_keeps_the_order_of_a_scripts_steps_and_their_gaps` in `crates/run/nemesis/tests`.

Cost: a step is late if an earlier heal was slow. A stall can still shorten an overlap that the script planned.
