# D-220 A signal that a traced store ignores can cut its blocking write to a pipe or a socket short, and a store that does not write the rest is blamed

Status: open.

A program with a handler without `SA_RESTART` wrote 1 MiB to a pipe, and was sent a signal that it ignored. The call returned what it had written so far. The cause is that of [D-131](D-131-ignored-signal-ends-a-timed-wait.md): a traced thread is woken even for an ignored signal. Such a call can't simply be restarted, since part of it is done. A pause cuts it short in the same way, so nearly every store writes the rest. [The tracing](N-18-sync-interrupted.md) stays, since without it `sync` lost writes silently.

The test is `as_root_known_bug_d_220_an_ignored_signal_cuts_no_write_short` in `sandbox/tests/faults/traced.rs`.
