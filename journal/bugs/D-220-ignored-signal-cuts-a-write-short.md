# D-220 A signal that a traced store ignores cut its blocking write to a pipe or a socket short, and a store that did not write the rest was blamed

Status: fixed.

A program with a handler without `SA_RESTART` wrote 1 MiB to a pipe, and was sent a signal that it ignored. The call returned what it had written so far. The cause is that of [D-131](D-131-ignored-signal-ends-a-timed-wait.md): a traced thread is woken even for an ignored signal. Such a call can't be restarted, since part of it is done.

Init now has the thread write the rest, and then gives it the whole count (`sandbox/src/inside/short_write.rs`). That covers `write`, `writev`, `send` and `sendmsg` on a pipe, or on a socket that has no timeout, and `recv` with `MSG_WAITALL` on such a stream. A handler or a pause still cuts a write short, as in Linux, and so can [a signal that another thread takes](D-331-ignored-signal-taken-by-another-thread.md). If the peer resets the connection before any of the rest is written, the store's next write gets `EPIPE` in place of `ECONNRESET`.

`as_root_an_ignored_signal_cuts_no_write_short` in `sandbox/tests/faults/traced.rs` shows the bug. In the test beside it, a reader checks every byte of each kind of write among 10,000 signals a second, ignored or handled. The first fix left out named pipes and `MSG_WAITALL`, whose tests are `as_root_an_ignored_signal_cuts_no_write_to_a_named_pipe_short` and `as_root_an_ignored_signal_cuts_no_read_short_that_waits_for_all`.
