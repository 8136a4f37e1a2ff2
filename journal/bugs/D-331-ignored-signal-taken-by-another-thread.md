# D-331 An ignored signal still ends a traced store's timed wait or long write if another of its threads takes that signal, so a store that stops at `EINTR` can be blamed

Status: fixed, in that init [records a deviation](../deviations.md) and a crash or hang after it is inconclusive. The behaviour itself remains. The test is `as_root_an_ignored_signal_that_another_thread_takes_ends_no_wait_unless_that_is_reported` in `sandbox/tests/faults/traced.rs`. The rest of this page is from before that.

A program had a handler without `SA_RESTART`, and four threads in `epoll_wait` with a timeout. Its process was sent about 7,000 ignored signals a second, and 37 of 378 waits failed with `EINTR`. Untraced, 1 of 401 did. Long writes were cut short in the same way, with the right count.

A signal for a whole process wakes one thread, but any thread that is on its way out of the kernel may take it first. The woken thread then has no signal to stop for, so init never sees it, and can't [restart its wait](D-131-ignored-signal-ends-a-timed-wait.md) or [finish its write](D-220-ignored-signal-cuts-a-write-short.md). It takes two signals at nearly the same moment, and a program that does not retry. The runtimes of Go, Java and Python all retry.

An attempt held each thread in its stop, for up to 2 ms, while its process had a signal pending. Over 25% of the waits then failed. Only a stop at the end of every system call would show init each woken thread, and that would put init in every call of a traced store.

Two more were tried in a small tracer outside init, with the same program. Blocking the ignored signals in a resumed thread until its next system call left 41 of 1,563 waits failing, where the plain tracer left 21 of 1,164. Stopping at every system call left none of 4,989, but on a busy machine each call then took 56 µs in place of 0.2. Linux itself fails such waits once the process's first thread blocks the signal: 25,407 of 26,116, with no tracer.

A crash of the process within 2 s of two such signals [now makes the run `invalid`](D-420-crash-after-a-known-deviation.md). So does a crash of the store within 2 s of such a process's abort or exit with an error, if that process is a worker. The test of that is `as_root_a_crash_is_in_doubt_if_a_worker_has_just_failed_after_such_signals`.

The store is still blamed if it hangs or loses data instead, or if a thread took a lone signal as it changed its mask. Counting every ignored signal would excuse any crash that follows the end of a child. Withdrawing hangs and violations after two such signals would excuse any store with threads whose children end together.

One option is left, and has not been tried: to stop a process at every system call only for a moment after each ignored signal. Every thread would first have to be interrupted, which itself cuts short the transfers below, in ordinary stores at each `SIGCHLD`. Init's other uses of a stop would have to allow for one at a call's entry. And the first signal could still be taken by another thread.

An ignored signal also still cuts short `sendfile`, `splice`, `recvmsg` with `MSG_WAITALL`, and a transfer on a terminal or on a socket that has a timeout, since init finishes none of those.
