# D-715 A store can be blamed for a SIGTERM from a process of its host that runs as `nobody`

Status: open.

This is what [D-435's fix](D-435-sigterm-that-no-counter-sees.md) leaves, and its author found it. The store runs as `nobody`, and may make a PID namespace of its own. So the BPF program takes every sender of that user for the store.
If the sender is the host's, and the store answers with a status of its own, that counts as a crash.

No fix was built. Without the test of the user, a signal within a namespace of the store's would put a real crash in doubt.
What is left to try is to look the sender up in the set of the node's tasks. Linux gives the current task's address only to a program that declares the GPL, so the set would have to hold the threads' ids too.

Test: `as_root_known_bug_d_715_an_exit_tells_of_a_sigterm_from_a_process_of_the_host_that_runs_as_nobody` in `sandbox/tests/faults/exits.rs`.
