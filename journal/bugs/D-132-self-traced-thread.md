# D-132 A signal can still interrupt `sync` in a thread that the store itself has traced, so a correct store can be blamed

Status: open.

A program's child attached to it with `ptrace` and detached, as a stack dumper or a periodic leak check does. A signal whose handler lacked `SA_RESTART` then made `syncfs` fail with `EINTR`, as in [N-18](N-18-sync-interrupted.md).

A thread has only one tracer, so init lets go of it, and traces it again only when its process next sets such a handler. While the store's own tracer is attached nothing can restart the call. Init could take the thread back when that tracer leaves, which was not built. Linux tells no third party of a detach, so the thread would still run untraced for a moment. A tracer that runs only at a crash or at exit, as most do, is not affected.

The test is `as_root_known_bug_d_132_no_signal_interrupts_a_sync_after_the_store_has_traced_its_own_thread` in `sandbox/tests/faults/traced.rs`.
