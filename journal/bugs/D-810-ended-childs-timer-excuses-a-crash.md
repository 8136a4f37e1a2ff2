# D-810 The early timer of a child that ended well made its parent's crash inconclusive

Status: fixed.

A review of changed tests found it. Under a slow clock, a child's `setitimer` expired early, the child exited with 0, and its parent then aborted. That crash was `invalid`, where it had been a store failure before the one rule for deviations. No run passed by this.

A process that has ended passes its deviation on, unless init saw it end well (`sandbox/src/inside/deviations.rs`). Init learned that only for a process that it traced, and it traces none for a timer. It now reads the status from a pidfd.

Test: `the_early_timer_of_a_child_that_ended_well_excuses_no_crash`. Left: before Linux 6.15 a pidfd has no status, so such a crash is still `invalid`.
