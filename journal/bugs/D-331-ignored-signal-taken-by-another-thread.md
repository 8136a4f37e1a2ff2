# D-331 An ignored signal still ends a traced store's timed wait or long write if another of its threads takes that signal, so a store that stops at `EINTR` can be blamed

Status: open.

A program had a handler without `SA_RESTART`, and four threads in `epoll_wait` with a timeout. Its process was sent about 7,000 ignored signals a second, and 37 of 378 waits failed with `EINTR`. Untraced, 1 of 401 did. Long writes were cut short in the same way, with the right count.

A signal for a whole process wakes one thread, but any thread that is on its way out of the kernel may take it first. The woken thread then has no signal to stop for, so init never sees it, and can't [restart its wait](D-131-ignored-signal-ends-a-timed-wait.md) or [finish its write](D-220-ignored-signal-cuts-a-write-short.md). It takes two signals at nearly the same moment, and a program that does not retry. The runtimes of Go, Java and Python all retry.

An attempt held each thread in its stop, for up to 2 ms, while its process had a signal pending. Over 25% of the waits then failed. Only a stop at the end of every system call would show init each woken thread, and that would put init in every call of a traced store.

An ignored signal also still cuts short `sendfile`, `splice`, `recvmsg` with `MSG_WAITALL`, and a transfer on a terminal or on a socket that has a timeout, since init finishes none of those.

The test is `as_root_known_bug_d_331_an_ignored_signal_that_another_thread_takes_ends_no_wait` in `sandbox/tests/faults/traced.rs`.
