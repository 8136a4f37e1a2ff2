# D-435 A store that takes a SIGTERM from its host without a handler, and exits with a status of its own, is blamed for a crash

Status: fixed.

A review of the fix of [D-431](D-431-sigterm-from-the-host-handled.md) found it. That fix counts the signals that handlers are given, so it misses one that `sigwait` or a `signalfd` takes. It also counts nothing without root or tracepoints. And each SIGTERM that the store sends to a process with no handler cancels one from the host.

Init now sees each signal as it is sent, with a BPF program at `signal_generate` (`sandbox/src/inside/host_signals.rs`). Two more programs keep the set of the node's tasks. A signal counts if its target is in that set and does not ignore it,
and its sender is neither in the node's PID namespace nor of the store's user. So it no longer matters how the store takes a signal, or what else it sends. This also fixes [D-533](D-533-parent-death-signal.md).

A plain counter at that tracepoint would not do, since it names the target by an id of the host's that init does not have. The tracepoint at the end of a system call would slow every program on the machine. A tracer is not told of a signal that is waited for.

The tests are in `sandbox/tests/faults/exits.rs`: `as_root_an_exit_tells_of_a_sigterm_from_the_host_that_the_store_waited_for`, `as_root_a_sigterm_that_the_store_sends_does_not_cancel_one_from_the_host`,
and as a control `as_root_a_sigterm_that_is_ignored_or_for_another_node_or_within_a_nested_namespace_excuses_nothing`.

Cost: about 1.5 MiB of the kernel's memory for each node, and a few lookups in each node's set at every fork, exit and signal on the machine.
A SIGTERM from the host that ends a helper now puts a later exit in doubt too, until the store's next start. So did one from a timer of the store's, until [D-626](D-626-timer-signal-taken-for-the-hosts.md).

Limits: a sender on the host that runs as `nobody` was taken for the store ([D-715](D-715-host-signal-from-nobody.md)), and a thread is left out if the node already has 16,384. Without root, or where BPF is not allowed, the bug remains as [D-620](D-620-host-signal-without-bpf.md).
