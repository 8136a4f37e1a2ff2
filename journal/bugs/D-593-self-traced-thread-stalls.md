# D-593 A thread that the store itself traces can stall among thousands of signals a second, so a correct store can be blamed

Status: open.

The test suite found it, on a loaded machine, in [D-132's partial fix](D-132-self-traced-thread.md). A thread that its own child traced was sent a signal every 100 µs, and did not finish 50 syncs in 30 s. That usually takes under 0.1 s.
Of 24 runs at once, one had not ended after 100 s. A store in that state would miss its limit for recovery.

The cause is not confirmed. Each signal costs the store's tracer a trap, and a restart of the sync several more stops, so the next signal is probably due before the thread has run. A deadlock has not been ruled out.
No fix has been tried. D-132's stays, since without it a single signal fails such a thread's sync.

The test is `as_root_known_bug_d_593_no_signal_interrupts_or_stalls_a_sync_while_the_store_traces_its_own_thread` in `sandbox/tests/faults/traced.rs`. It fails only now and then.
