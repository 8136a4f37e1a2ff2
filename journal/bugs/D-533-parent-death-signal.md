# D-533 A parent-death SIGTERM counts as one from the host, so a real crash can make a run invalid

Status: open.

A tester of the sandbox found it, in [D-431's fix](D-431-sigterm-from-the-host-handled.md). A helper of the store had asked for SIGTERM at its parent's death (`PR_SET_PDEATHSIG`), and handled it. The store then panicked with exit code 2,
and the run was `invalid`, "after a SIGTERM from outside its node", where it should have been a store failure. In a plan with no kills, later violations are withdrawn too. No run passes by it.

Linux closes a dying task's counters before it sends that signal, so it counts as handled and not as sent. Its code is that of a `kill`, so no filter tells them apart.

No fix has been tried in code. Counting only the server's own handlers would again blame a store whose worker the host has stopped. The tracepoint of `prctl` would slow every system call on the machine.
What is left to try is to trap `prctl` with seccomp and count it as a signal sent, which moves such a store back to [D-435](D-435-sigterm-that-no-counter-sees.md). D-431's fix stays, since blaming a correct store is worse.

The test is `as_root_known_bug_d_533_a_parent_death_signal_is_no_sigterm_from_the_host` in `sandbox/tests/faults/exits.rs`.
