# D-715 A store can be blamed for a SIGTERM from a process of its host that runs as `nobody`

Status: fixed.

This is what [D-435's fix](D-435-sigterm-that-no-counter-sees.md) left, and its author found it. The store runs as `nobody`, and may make a PID namespace of its own. So the BPF program took every sender of that user for the store.
If the sender was the host's, and the store answered with a status of its own, that counted as a crash.

The program now tests the sender's cgroup in place of its user. Every process of the store is in the cgroup that freezes it, whatever its namespace, and has no right to leave.
Looking the sender up in the set of the node's tasks was not possible: Linux gives the current task's address only to a program that declares the GPL.

A node that has no version 2 cgroup kept the test of the user until [J-50](J-50-host-signal-missed-with-bpf.md).

The test is `as_root_an_exit_tells_of_a_sigterm_from_a_process_of_the_host_that_runs_as_nobody` in `sandbox/tests/faults/exits.rs`.
Its controls are `as_root_a_sigterm_that_is_ignored_or_for_another_node_or_within_a_nested_namespace_excuses_nothing` and `as_root_a_parent_death_signal_is_no_sigterm_from_the_host`, which now also runs in a nested namespace.
