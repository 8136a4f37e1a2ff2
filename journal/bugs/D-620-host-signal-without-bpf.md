# D-620 Without root or BPF, a store that a signal from its host has stopped can be blamed

Status: fixed.

This is what [D-435's fix](D-435-sigterm-that-no-counter-sees.md) leaves, and its author found it. That fix needs root, Linux 5.7, and a host that allows BPF, which a container may not.

With root and no BPF, init falls back on [D-431](D-431-sigterm-from-the-host-handled.md)'s counters. They miss a SIGTERM that is taken by `sigwait` or a `signalfd`, or that ends a supervised server with no handler, and any SIGKILL of such a server.
They also take [a parent-death signal](D-533-parent-death-signal.md) for the host's, which can make a crash `invalid`. Without root nothing is counted. No run passes by any of this.
A node with over 16,384 tasks is in the same position with BPF ([J-50](J-50-host-signal-missed-with-bpf.md)).

The attempt that fixed D-435 fails here, since Linux refuses the programs. Only the process that takes a signal is told who sent it, and a tracer is not told of one that is waited for.
What is left is to stop the store at each `sigwait` and each `read`, which would change the timing of every store for the sake of a rare signal. That has not been tried.

The fix stops guessing. An exit now says that the senders of signals were not watched. If the store ended as it does at a SIGTERM, with status 0 or one that its plan expects after an `action`, the exit is inconclusive.
A supervised server's every orderly stop during the load then counts as a possible stop from outside.

The tests are `as_root_without_bpf_an_exit_does_not_rule_out_a_sigterm_from_the_host_that_the_store_waited_for` in `sandbox/tests/faults/exits.rs`, and three cases in `verdict/tests/golden/scripts/attribution/exits.txt`.

Cost: without BPF, a store that exits with 0 by itself is `invalid`, and no longer a store failure. Left: a store that answers an unseen SIGTERM with an error's status, which its plan does not declare, is still blamed.
Calling every exit code inconclusive would have made each panic `invalid` for a user without root.

**A second fix (J-49, W-59)** covers a store that has a handler. Where there are no tracepoints, init traces each process as it sets a handler for SIGTERM or SIGINT, and reads the sender at the delivery. A sender on the host has no id in the node.
The test is `without_tracepoints_an_exit_tells_of_a_handled_sigterm_from_the_host_and_of_no_other`, which failed before it. Its cost is that without root nearly every store is traced, and stops for init at each signal. That was not measured.

Both fixes missed a signal that `sigwait` or a `signalfd` takes, and both are gone. [One rule](../exits-and-hosts.md) has replaced them: without BPF, or beyond 16,384 tasks, no exit is blamed unless a crash signal caused it.
The tests are `without_bpf_no_exit_rules_out_a_signal_from_the_host`, `without_bpf_a_stop_by_a_signal_is_reported_unless_it_is_the_testers`, and the cases with `outside_signal = "unknown"` in `verdict/tests/golden/scripts/attribution/exits.txt`.
No test makes 16,384 tasks. Cost: without root a panic with an exit code is `invalid`.
