# D-80 A wait or a timer that was set before a clock fault began can end before its deadline by the node's clock

Status: open.

A sleep of 1 s that was under way when its clock slowed by 10% lasted 0.92 s by that clock. Linux never ends a wait before its deadline, so a store that asserts as much would be blamed. A timeout is converted once, when its call is trapped, by the rate that is in force then. The error is at most the change of rate times what was left of the wait. A wait until a wall-clock time likewise ignores a jump that comes while it sleeps.

`known_bug_d_80_a_wait_that_is_asleep_when_the_clock_slows_lasts_until_its_deadline` in `sandbox/tests/faults/shim.rs` shows it.

No fix has been tried. Every wait would have to go through the trampoline, even while the clock is true, and be repeated if it timed out early. That takes 87 µs for each wait where it now takes 9, and does not help a timer.
