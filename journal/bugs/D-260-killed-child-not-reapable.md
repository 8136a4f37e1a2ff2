# D-260 A traced child that was killed could not always be reaped once its pidfd was ready

Status: fixed.

`as_root_a_traced_child_can_be_reaped_once_its_pidfd_is_ready` failed in 2 of 18 runs on busy cores. A store's runtime may panic at that, as Tokio does, and the store would then be blamed.

[Init lets go of a traced thread](N-18-sync-interrupted.md) when it stops at its exit. But a thread that is killed leaves any other stop by itself. If init had just learnt of that other stop, its `PTRACE_CONT` ended the stop at the exit instead.
The child then ended while traced, and a `wait` with `WNOHANG` found nothing until init had waited for the child too.

Init now traps `wait4` and `waitid` with `WNOHANG`, and waits for every traced process that has ended before it lets the call go on.

A first attempt asked for the thread's stop again just before resuming it. Linux has no request that does both at once, and a test that kills children among their stops still failed in 10 of 12 runs.

That test is `as_root_a_traced_child_that_is_killed_in_a_stop_can_be_reaped_too`. It failed in 6 of 6 runs without the fix, and in 0 of 30 with it.
`as_root_a_signal_interrupts_only_the_calls_that_it_does_in_linux` now makes the two trapped calls too.

Cost: on a node that traps anything, each wait for a child that does not block is one more trap.
