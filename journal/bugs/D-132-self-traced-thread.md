# D-132 A signal can interrupt `sync` in a thread while the store itself traces it, so a correct store can be blamed

Status: open.

A program's child attached to it with `ptrace` and detached, as a stack dumper or a periodic leak check does. From then on a signal whose handler lacked `SA_RESTART` made `syncfs` fail with `EINTR`, as in [N-18](N-18-sync-interrupted.md). A thread has only one tracer, so init had let go of it.

Init now traps `PTRACE_DETACH`, and holds the store's tracer until it has traced the thread again. If that tracer ends without detaching, init finds the thread at its next look, usually within 20 ms. The same look finds a thread whose `clone` was under way as init attached to its process, which Linux leaves untraced. The tests are `as_root_no_signal_interrupts_a_sync_after_the_store_has_traced_its_own_thread` and `as_root_a_thread_that_was_made_as_init_attached_is_traced_too` in `sandbox/tests/faults/traced.rs`.

The thread is still exposed while the store's tracer is attached, and from the detach until init has it again. Only a thread's tracer can restart its call, and Linux can't pass a thread from one tracer to another. [Wrapping the handlers](D-131-ignored-signal-ends-a-timed-wait.md) in place of tracing does not work. Init could make the store's tracer do the restart, by running `ptrace` calls in it at each `PTRACE_CONT`. That was not built: it would still leave the moments at each end, and those are all that a stack dumper exposes, since it keeps its threads stopped.

The test is `as_root_known_bug_d_132_no_signal_interrupts_a_sync_while_the_store_traces_its_own_thread`.
