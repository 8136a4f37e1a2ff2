# D-130 A trigger that paused the store while it was starting a program hung the node

Status: fixed.

In a plan with a clock fault, one process of a store ran programs in a loop while another hit a crash point whose effect was a pause. Within 40 such pauses the node stopped answering, and was lost.

Init gives each new program the clock's shim by making it run four system calls. A trigger freezes the store from init's second thread. The frozen program never reached its next call, and the first thread, which alone could end the pause, waited for it for ever.

If a thread that init is running makes no progress for 20 ms and the store is frozen, init now thaws the store, finishes, and freezes it again. In that case the other threads run for about a millisecond after the trigger, before the pause is confirmed.

The test is `as_root_a_trigger_may_pause_a_program_while_it_is_given_the_clock_shim` in `sandbox/tests/faults/fuse.rs`.
