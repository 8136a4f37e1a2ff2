# D-629 The test of an ignored SIGTERM failed if the signal came while its shell forked

Status: fixed.

A developer found it on a loaded machine. `as_root_a_sigterm_that_is_ignored_or_for_another_node_or_within_a_nested_namespace_excuses_nothing`, in `sandbox/tests/faults/exits.rs`, failed 16 times of 480: the ignored signal was counted as the host's.

Its store was a shell that ignored SIGTERM, and ran `rm` and `sleep` in a loop. A shell blocks signals while it forks, and Linux queues a blocked signal even if it is ignored. So the test did not always send what it meant to.

The store now waits in one process that never forks, with the same assertions. The test then passed 960 times of 960 under the same load.

Init is unchanged: a SIGTERM from the host that is both blocked and ignored counts, since the store may take it with `sigwait`.
