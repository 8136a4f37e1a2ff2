# D-533 A parent-death SIGTERM counts as one from the host, so a real crash can make a run invalid

Status: fixed.

A tester of the sandbox found it, in [D-431's fix](D-431-sigterm-from-the-host-handled.md). A helper of the store had asked for SIGTERM at its parent's death (`PR_SET_PDEATHSIG`), and handled it. The store then panicked with exit code 2,
and the run was `invalid`, "after a SIGTERM from outside its node", where it should have been a store failure. In a plan with no kills, later violations are withdrawn too. No run passes by it.

Linux closes a dying task's counters before it sends that signal, so it counts as handled and not as sent. Its code is that of a `kill`, so no filter tells them apart.

[D-435's fix](D-435-sigterm-that-no-counter-sees.md) looks at each signal's sender in place of those counts. The sender of this one is the dying parent, which is in the node.
Where BPF is not allowed the counts are still used, and this bug remains as part of [D-620](D-620-host-signal-without-bpf.md).

The test is `as_root_a_parent_death_signal_is_no_sigterm_from_the_host` in `sandbox/tests/faults/exits.rs`.
