# N-18 A signal made `sync()` return without saving anything, if its handler lacked `SA_RESTART`

Status: fixed.

A store made each write durable with `sync()`, and had a timer signal. `sync()` returned early hundreds of times in a run, and since it has no result the store acknowledged the write. A power loss then dropped it: a violation. The kernel does not tell a FUSE daemon of `sync()`, so init traps the call with seccomp, and a signal withdraws a trapped call until init has received it. `syncfs` got `EINTR` in that way, and in a plan with a clock fault so did `execve`, a raw read of the clock and the setting of a timer.

Only a tracer sees the interrupted call before the kernel turns it into `EINTR`, and can have it restarted. So init now traps `sigaction`, and traces a process before it has a handler without `SA_RESTART` (`sandbox/src/inside/signals.rs`). That lasts until the process's next `exec`, and covers its threads and children. Most programs have such a handler for `SIGTERM` or `SIGINT`, and are never sent one. For those two, `SIGHUP` and `SIGQUIT`, init traps the sender instead, and traces nothing until then. Go and Tokio always set `SA_RESTART`.

These were rejected:

| Option | Assessment |
| --- | --- |
| `SECCOMP_RET_TRACE` | Every thread of every store would be traced, so each of Go's preemption signals would pass through init |
| A `fuseblk` mount, which newer kernels tell of `sync()` | It needs root, and the real call would flush the host and every `ext4` node on it |
| Count the withdrawn calls, and save the disk for each | It can't tell a sync from a wait that a pause withdrew, so it would hide missing syncs. The other calls would keep their `EINTR` |
| A preloaded library that tries again | It misses static programs, and AddressSanitizer refuses to start after one |

`as_root_a_signal_never_interrupts_a_sync` and `as_root_a_signal_interrupts_only_the_calls_that_it_does_in_linux` in `sandbox/tests/faults/shim.rs` show the bug. In the control beside them, a power loss among the same signals still drops the one write that was not synced. Two more tests stop, trace, pause and terminate a traced process.

The cost falls on every node that traps anything, which the FUSE disk does. Each `sigaction` is a trap. A traced process waits for init at each signal, new thread and child, and shows a `TracerPid`. A signal that it ignores can end its `epoll_wait` with `EINTR` if that has a timeout, as a pause does.

A thread has only one tracer, so init lets go of one that the store wants to trace, and LeakSanitizer works. Such a thread can be interrupted as before. So can one on a processor other than x86-64, and one that is sent a signal of a hardware fault, `SIGABRT` or `SIGPIPE` by another thread and carries on.
