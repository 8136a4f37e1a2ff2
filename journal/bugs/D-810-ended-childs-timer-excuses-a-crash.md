# D-810 The early timer of a child that ended well makes its parent's crash inconclusive

Status: open.

A review of changed tests found it. Under a slow clock, a child's `setitimer` expired early, the child exited with 0, and its parent then aborted. That crash is `invalid`, where it was a store failure before the one rule for deviations. No run passes by this.

A process that has ended passes its deviation on, unless init saw it end well (`sandbox/src/inside/deviations.rs`). Init learns that only for a process that it traces, and it traces none for a timer.
A pidfd that is opened when the timer is set would give the status, on Linux 6.15 and later. That has not been tried.

Test: `known_bug_d_810_the_early_timer_of_a_child_that_ended_well_excuses_no_crash`. Its control is the child that is still alive, in `no_other_crash_is_in_doubt_for_a_timer`.
