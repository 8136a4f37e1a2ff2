# D-131 A signal that a traced store ignores can end its timed wait with `EINTR`, and a store that stops at that is blamed

Status: open.

A program had a handler without `SA_RESTART` for a signal that never came, and called `epoll_wait` with a timeout. When one of its children ended, the call failed with `EINTR`. Linux discards an ignored SIGCHLD, unless the thread is traced, as [the fix of N-18](N-18-sync-interrupted.md) has it. The same goes for the other calls that `signal(7)` lists as interrupted by a stop, such as `sigtimedwait` and a read of a socket with a timeout. A pause gives them the same error, and so does a change of the clock that makes init stop the thread, so nearly every store retries.

Init restarts `epoll_wait`, `sigtimedwait`, `semop` and `io_getevents` if they have no timeout. For a call with a timeout it would need the time at which the call began, and the kernel does not keep that. A restart with the whole timeout makes the store's timer late, or stops it while signals keep coming, which is worse than an error that the store retries. A trap at every timed wait would give the time, but would put init in each turn of every store's event loop. That was not built.

The fix of N-18 stays: without it `sync` lost writes silently, and a store could do nothing about that.

The test is `as_root_known_bug_d_131_an_ignored_signal_ends_no_timed_wait` in `sandbox/tests/faults/traced.rs`.
