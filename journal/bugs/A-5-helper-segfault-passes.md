# A-5 A segmentation fault in a process that does not listen passed

Status: fixed.

PostgreSQL's WAL writer died of SIGSEGV, its parent started another, and the run passed with no note. Init watched only the first process and the one that listens.

With root, two inherited counters on `signal_deliver` now count each SIGSEGV and SIGFPE that has no handler, in any process of the node (`sandbox/src/inside/exceptions.rs`). What the
first process and the server don't account for is a helper's crash. Without root, init keeps a pidfd for each process that a poll finds. [The journal](../attribution.md#hardware-exceptions) has the options.

Polling missed a process that lived between two polls, and before Linux 6.15 any that its parent reaped (J-4, W-7). So without tracepoints init traps the calls with which a C library or a runtime begins a process: `set_robust_list`, `set_tid_address` and `arch_prctl`.
It takes the pidfd there, or on an older kernel traces the process. A trap at `fork` comes before the child exists, and one at `wait` misses a parent that ignores SIGCHLD.

The tests are `a_hardware_exception_is_reported_in_any_process_that_does_not_handle_it` in `sandbox/tests/faults/exits.rs`, two cases in `verdict/tests/golden/scripts/attribution/exits.txt`, and `sandbox/tests/faults/helpers.rs`.
Three of the last failed without root before the traps. The older kernel is an imitation.

Cost: without root every store has the seccomp filter, and the tracing that goes with it, which only the FUSE disk, clock faults and older kernels needed. The traps need x86-64 and Linux 5.19.

A raw `fork` or `clone` that loads no program makes none of those calls. So init also traps a fork that is not glibc's and shares no memory, and traces the thread that makes it, whose child is then traced from its start.
The test is `the_crash_of_a_raw_clone_is_reported_without_tracepoints`. Cost, without root: one more trap for each thread that `clone3` makes, and a program that forks with musl is traced.

Two cases were still left to the polls: a host without the traps, and a child that crashes between `vfork` and `exec`. Init now traces a thread that calls `vfork`, as it did one that calls a raw `clone`.
Without the traps it traces the store's first process and all its descendants, through every `exec`. That breaks a store that traces its own children, but its exit is then [inconclusive](../exits-and-hosts.md), and the alternative on such a host was a wrong pass.
Where `ptrace` is forbidden too, init says so, and the run can't pass.

The tests are `a_short_lived_helpers_crash_is_reported_without_tracepoints_or_traps`, `the_crash_of_a_child_between_vfork_and_exec_is_reported_without_tracepoints` and `a_node_whose_processes_cannot_be_watched_in_any_way_says_so`.
