# D-220 A signal that a traced store ignores cut its blocking write to a pipe or a socket short, and a store that did not write the rest was blamed

Status: fixed.

A program with a handler without `SA_RESTART` wrote 1 MiB to a pipe, and was sent a signal that it ignored. The call returned what it had written so far. The cause is that of [D-131](D-131-ignored-signal-ends-a-timed-wait.md): a traced thread is woken even for an ignored signal. Such a call can't be restarted, since part of it is done.

Init now has the thread write the rest, and then gives it the whole count (`sandbox/src/inside/short_write.rs`). That covers `write`, `writev`, `send` and `sendmsg` on an unnamed pipe, or on a socket that has no timeout. A handler or a pause still cuts a write short, as in Linux.

`as_root_an_ignored_signal_cuts_no_write_short` in `sandbox/tests/faults/traced.rs` shows the bug. In the test beside it, a reader checks every byte of each kind of write among 10,000 signals a second, ignored or handled.
