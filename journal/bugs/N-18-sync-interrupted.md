# N-18 A signal made `sync()` return without saving anything, if its handler lacked `SA_RESTART`

Status: fixed.

A store made each write durable with `sync()`, and had a timer signal. `sync()` returned early hundreds of times in a run, and since it has no result the store acknowledged the write. A power loss then dropped it: a violation. The kernel does not tell a FUSE daemon of `sync()`, so init traps the call with seccomp, and a signal withdraws a trapped call until init has received it. `syncfs` got `EINTR` in that way, and in a plan with a clock fault so did `execve`, a raw read of the clock and the setting of a timer.

Only a tracer sees the interrupted call before the kernel turns it into `EINTR`, and can have it restarted. So init now traps `sigaction`, and traces a process before it has a handler without `SA_RESTART` (`sandbox/src/inside/signals.rs`). That lasts until the process's next `exec`, and covers its threads and children. Most programs have such a handler for `SIGTERM` or `SIGINT`, and are never sent one. For those two, `SIGHUP`, `SIGQUIT` and the signals that a thread brings on itself, such as `SIGSEGV` and `SIGPIPE`, init traps the sender instead, and traces nothing until then. Go and Tokio always set `SA_RESTART`.

These were rejected:

| Option | Assessment |
| --- | --- |
| `SECCOMP_RET_TRACE` | Every thread of every store would be traced, so each of Go's preemption signals would pass through init |
| A `fuseblk` mount, which newer kernels tell of `sync()` | It needs root, and the real call would flush the host and every `ext4` node on it |
| Count the withdrawn calls, and save the disk for each | It can't tell a sync from a wait that a pause withdrew, so it would hide missing syncs. The other calls would keep their `EINTR` |
| A preloaded library that tries again | It misses static programs, and AddressSanitizer refuses to start after one |

`as_root_a_signal_never_interrupts_a_sync` and `as_root_a_signal_interrupts_only_the_calls_that_it_does_in_linux` in `sandbox/tests/faults/shim.rs` show the bug. In the control beside them, a power loss among the same signals still drops the one write that was not synced. Two more tests stop, trace, pause and terminate a traced process.

The first version had five holes. `sandbox/tests/faults/traced.rs` has a test for each of the first four:

- Init hung for ever if one thread set a handler while another called `exec`. A seize waits for the `exec`, which waits for init to release the threads that it kills. Init now releases them from a handler of SIGCHLD, since Linux restarts the seize after any signal.
- A traced child's pidfd was ready before its parent could reap it, which makes [Tokio panic](https://github.com/tokio-rs/tokio/issues/7144). Init now lets go of a thread as it exits.
- `SIGABRT`, `SIGPIPE` or `SIGSEGV` from another thread still interrupted a trapped call.
- An ignored signal ended an `io_getevents` that had no timeout.
- On a busy machine a pause could be unconfirmed, since a thread that init had just resumed still counted as frozen. Init now waits until no thread is runnable. The test that pauses a traced process showed it now and then.

The cost falls on every node that traps anything, which the FUSE disk does. Each `sigaction` is a trap. A traced process waits for init at each signal, new thread, child and exit, and shows a `TracerPid`. A signal that it ignores still wakes it ([D-131](D-131-ignored-signal-ends-a-timed-wait.md)).

A thread has only one tracer, so init lets go of one that the store wants to trace, and LeakSanitizer works. Until init has it back, such a thread can be interrupted as before ([D-132](D-132-self-traced-thread.md)). So can one on a processor other than x86-64.
