# J-50 With BPF, a signal from the host can still be missed

Status: fixed.

A review of the journal found it. With no version 2 cgroup, a sender that runs as `nobody` is taken for the store ([D-715](D-715-host-signal-from-nobody.md)). And a task is left out once its node has 16,384 ([D-435](D-435-sigterm-that-no-counter-sees.md)).

The user was tested only to recognise a sender in a PID namespace of the store's own. Where there is no cgroup, a fourth program now keeps the ids of such processes, as each forks, loads a program or exits (`sandbox/src/inside/host_signals.rs`).
Any other sender outside the node's namespace is the host's, whatever its user. Tracing every handler of a stop request was rejected, since it misses `sigwait` and changes the store's timing.

A task that does not fit in the set is now counted. An exit then says that the senders were not watched, as it does without BPF, so what is left of that case is [D-620](D-620-host-signal-without-bpf.md). No test starts that many tasks.

The test is `as_root_without_a_cgroup_an_exit_tells_of_a_sigterm_from_nobody` in `sandbox/tests/faults/exits.rs`, and its control is `as_root_without_a_cgroup_a_sigterm_within_a_nested_namespace_excuses_nothing`.

Cost, only with no cgroup: two lookups for each node at every fork, `exec` and exit on the machine. A nested process that sends a SIGTERM before it has done any of those is taken for the host's, which makes a later crash `invalid`.
