# D-593 A thread that the store itself traces can stall among thousands of signals a second, so a correct store can be blamed

Status: fixed. The trap that starved the thread, and the hold described below, [have since been deleted](../deviations.md#what-was-deleted). Such a store has a recorded deviation.

The test suite found it, on a loaded machine, in [D-132's partial fix](D-132-self-traced-thread.md). A thread that its own child traced was sent a signal every 100 µs, and did not finish 50 syncs in 30 s. That usually takes under 0.1 s.
Of 24 runs at once, one had not ended after 100 s. A store in that state would miss its limit for recovery.

The cause was a livelock. Each stalled thread stopped about 400 times a second, nearly always with the next signal pending already, and its tracer and the sender ran too. A signal stops the thread, its tracer stops for init at the `SIGCHLD`, and the tracer's `PTRACE_CONT` is trapped. If all that takes longer than the time between two signals, the thread goes from one handler to the next and never runs its program.

A quicker trap would only move the rate at which that begins, and blocking the signal would show in the thread's mask. So init counts the signals that the store's tracers pass on with another pending behind them (`sandbox/src/inside/starvation.rs`). After 16 close together, it holds the other threads that it traces for as long as those 16 took, up to 100 ms. It holds only those that are running, or in a sleep or a `futex`.

No hold stops a timer, or a sender that init does not trace, so those can still starve the thread. And a hold may cut short a call that a running thread is in. Init therefore reports each hold as [a problem of the host](../../docs/reference/verdicts.md#trouble-on-the-host). A later store failure or violation makes the run `invalid`, and a pass stands.
The first version of the fix excused only a failure near a hold. A tester found that 15% of another thread's long reads came back short, and had a store blamed that failed 20 s later.

The test is `as_root_no_signal_interrupts_or_stalls_a_sync_while_the_store_traces_its_own_thread` in `sandbox/tests/faults/traced.rs`, unchanged. With 24 at once on three cores none had ended after 25 s, and now 96 of 96 pass, in 7 to 37 s. It still fails if init does not restart the sync. The test of the report is `as_root_a_thread_that_signals_starve_under_the_stores_own_tracer_is_reported`.

The cost falls only on a store that traces itself. Each signal that its tracer passes on costs a read of the thread's status. Among frequent ones its other threads are held for up to half of the time, and a real failure or violation after that is `invalid`.
