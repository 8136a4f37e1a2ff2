# D-132 A signal can interrupt `sync` in a thread as the store itself begins or ceases to trace it, so a correct store can be blamed

Status: fixed, in that init [records a deviation](../deviations.md) and a crash or hang after it is inconclusive. The behaviour itself remains. The test is `as_root_no_signal_interrupts_a_sync_as_the_store_attaches_to_its_own_thread_unless_that_is_reported` in `sandbox/tests/faults/traced.rs`. The rest of this page is from before that.

A program's child attached to it with `ptrace` and detached, as a stack dumper or a periodic leak check does. From then on a signal whose handler lacked `SA_RESTART` made `syncfs` fail with `EINTR`, as in [N-18](N-18-sync-interrupted.md). A thread has only one tracer, so init had let go of it.

Init now traps `PTRACE_DETACH`, and holds the store's tracer until it has traced the thread again. If that tracer ends without detaching, init finds the thread at its next look, usually within 20 ms. The same look finds a thread whose `clone` was under way as init attached to its process, which Linux leaves untraced. The tests are `as_root_no_signal_interrupts_a_sync_after_the_store_has_traced_its_own_thread` and `as_root_a_thread_that_was_made_as_init_attached_is_traced_too` in `sandbox/tests/faults/traced.rs`.

While the store's tracer is attached, only it can restart the thread's call. So init traps each request with which that tracer passes a signal on or detaches, and first has it make the `ptrace` calls that init would (`sandbox/src/inside/interruption.rs`). Each such request costs a trap, and if the thread is in a system call a second trap and a few stops. A first version paid those for every signal. Among 10,000 signals a second the thread then hardly ran: 2,000 syncs took from 13 s to over 30 s, and could still stall until [D-593](D-593-self-traced-thread-stalls.md) was fixed. The test is `as_root_no_signal_interrupts_a_sync_that_the_stores_own_tracer_had_stopped`.

The thread is still exposed for the moment at each end in which it has no tracer, and until the next look if the store's tracer ends without detaching. Linux can't pass a thread from one tracer to another. [Wrapping the handlers](D-131-ignored-signal-ends-a-timed-wait.md) in place of tracing does not work. These were considered and not built:

| Option | Assessment |
| --- | --- |
| Freeze the node meanwhile | That wakes every thread, and ends each `epoll_wait` with `EINTR` |
| Block the thread's signals meanwhile | The thread runs, so it may save that mask or pass it to a child |
| Also park the thread in a `pause` | Only the store's tracer could give it its registers back, so it would hang if that tracer failed. A stack dump or a leak check would also see the wrong registers |
| Hold the other threads meanwhile, as for D-593 | That would pass the test, whose sender is a thread. It would not stop a timer, a child's end or a process that init does not trace |

None helps once a tracer has ended. A crash of a process that has traced the same thread more than once [now makes the run `invalid`](D-420-crash-after-a-known-deviation.md).

A `sync` that returns early goes unnoticed, and a power loss then drops the write. So once the store has traced a thread more than once, and that thread has called `sync` or `syncfs`, init reports [a problem of the host](../../docs/reference/verdicts.md#trouble-on-the-host). Later violations and store failures, real ones too, then make the run `invalid`, and a pass stands. The test is `as_root_a_sync_in_a_thread_that_the_store_traces_more_than_once_is_reported`.

A store can still be blamed if a signal ends a call the first time that it traces a thread, or if it hangs or loses data at the `EINTR` of another trapped call. Reporting the first time too would excuse every store whose crash reporter dumps its stacks. What is left to try is the table's last option, which would make the bug rarer and not end it.
