# D-435 A store that takes a SIGTERM from its host without a handler, and exits with a status of its own, is blamed for a crash

Status: open.

A review of the fix of [D-431](D-431-sigterm-from-the-host-handled.md) found it. That fix counts the signals that handlers are given, so it misses one that `sigwait` or a `signalfd` takes. It also counts nothing without root or tracepoints. And each SIGTERM that the store sends to a process with no handler cancels one from the host.

The tracepoint at the sender would see them all, but needs a counter on every core, and names its target by an id of the host's that init does not have. The tracepoint at the end of a system call would slow every program on the machine. A tracer is not told of a signal that is waited for.

The test is `as_root_known_bug_d_435_an_exit_tells_of_a_sigterm_from_the_host_that_the_store_waited_for` in `sandbox/tests/faults/exits.rs`.
