# J-50 With BPF, a signal from the host can still be missed

Status: open.

A review of the journal found it. With no version 2 cgroup, a sender that runs as `nobody` is taken for the store ([D-715](D-715-host-signal-from-nobody.md)). And a task is left out once its node has 16,384 ([D-435](D-435-sigterm-that-no-counter-sees.md)).

The second fix of [D-620](D-620-host-signal-without-bpf.md) sees such a signal in a process that is traced anyway. `as_root_known_bug_j_50_without_a_cgroup_an_exit_tells_of_a_sigterm_from_nobody` in `sandbox/tests/faults/exits.rs` shows the first case in one that is not.
To trace every handler of a stop request on such a host would cover it too, and has not been tried.
