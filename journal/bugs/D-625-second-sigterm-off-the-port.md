# D-625 A process that is not on `store.port` got a second SIGTERM at once, and was blamed for what it did not save

Status: fixed.

A tester of the faults found it. A wrapper passes SIGTERM on to an engine and to the proxy on `store.port`, and exits. The engine needs 2 s to save, and gives up at a second SIGTERM. Init sent it one after 0.2 s, and the verdict was a violation.

[D-580](D-580-slow-stop-behind-a-wrapper.md)'s fix gave time only to the process on `store.port`. Once that had ended, or on a node that has none, init signalled the rest at once.

If the signal may have been passed on, init now waits for the rest too, while any of them may be answering it: one that catches or blocks SIGTERM, or that caught it when the restart began, since a handler may remove itself.
Each then has 10 s from its own signal. A segmentation fault in that wait [is still a crash](D-622-helper-segfault-at-a-restart.md).

The tests are `a_process_that_is_not_on_the_port_gets_one_sigterm_and_its_time_to_stop` and `a_segmentation_fault_of_a_process_that_is_being_given_time_to_stop_is_a_crash` in `sandbox/tests/faults/lifecycle.rs`.

Cost: a restart takes 10 s longer if a process that catches SIGTERM leaves behind another that does, without passing the signal on. A helper such as `sleep` or `cat` adds nothing.
If a helper ignores SIGTERM and keeps starting background jobs, a restart takes the full 45 s, where it took 10 s.
