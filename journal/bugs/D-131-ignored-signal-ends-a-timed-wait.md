# D-131 A signal that a traced store ignores ended its timed wait with `EINTR`, and a store that stops at that was blamed

Status: fixed.

A program had a handler without `SA_RESTART` for a signal that never came, and called `epoll_wait` with a timeout. When one of its children ended, the call failed with `EINTR`. Linux discards an ignored SIGCHLD, unless the thread is traced, as [the fix of N-18](N-18-sync-interrupted.md) has it. The same went for `sigtimedwait`, `semtimedop`, `io_getevents`, `io_uring_enter`, and a socket that has a timeout.

Init now restarts such a call unless a handler runs (`sandbox/src/inside/woken.rs`). The call then has its whole timeout again, so at its first deadline init interrupts the thread and gives it the result of a timeout. No argument is changed. A mark in the upper half of the call's number, which the kernel ignores and keeps through a restart, tells that call from a later one.

The kernel does not keep the time at which a wait began. So while any thread is traced, init looks at them all every 20 ms, and takes the first time at which it saw the thread asleep in that call. The wait is late by at most the time between two looks. The looks are spaced to take under 2% of a core, so a store with hundreds of threads gets fewer. A wait could end early only if it repeats the previous one exactly and the signal comes in the microsecond before it sleeps.

These were rejected:

| Option | Assessment |
| --- | --- |
| Only restart the call | The store's timer is late by up to its whole length, and stops while signals keep coming |
| Trap every timed wait, to learn when it began | It would put init in each turn of every store's event loop |
| Trace nothing, and wrap each handler in code that restarts a trapped call | It would remove [D-132](D-132-self-traced-thread.md) too. But a handler can't know which call got `EINTR`, since the result replaces the number. If the wrapper set `SA_RESTART` instead, it could not tell an interrupted call from one that was about to begin |

`as_root_an_ignored_signal_ends_no_timed_wait` in `sandbox/tests/faults/traced.rs` shows the bug. Beside it, eight kinds of wait must time out among 10,000 ignored signals a second and get `EINTR` from a handled one, and a late signal must not make a wait begin again. The control is a node that traps nothing.

A pause still gives these calls `EINTR`, as a stop does in Linux. So does [an ignored signal that another thread takes](D-331-ignored-signal-taken-by-another-thread.md).
