# A-5 A segmentation fault in a process that does not listen passed

Status: fixed.

PostgreSQL's WAL writer died of SIGSEGV, its parent started another, and the run passed with no note. Init watched only the first process and the one that listens.

With root, two inherited counters on `signal_deliver` now count each SIGSEGV and SIGFPE that has no handler, in any process of the node (`sandbox/src/inside/exceptions.rs`). What the
first process and the server don't account for is a helper's crash. Without root, init keeps a pidfd for each process that a poll finds. [The journal](../attribution.md#hardware-exceptions) has the options.

The tests are `a_hardware_exception_is_reported_in_any_process_that_does_not_handle_it` and `as_root_a_kill_does_not_hide_the_exception_of_a_short_lived_helper` in `sandbox/tests/faults/exits.rs`,
and two cases in `verdict/tests/golden/scripts/attribution/exits.txt`.

Left: without root, an exception is missed if its parent reaps the process, and either Linux is older than 6.15 or the process lived between two polls. A helper that handles the signal and then aborts, as a JVM does, is not a crash.
