# D-221 Under a clock fault, a timed wait for a mutex that inherits priority was wrong by the clock's whole offset

Status: fixed.

With the wall clock an hour behind, `pthread_mutex_timedlock` on such a mutex timed out at once. It uses `FUTEX_LOCK_PI`, whose deadline is on the wall clock although no flag says so, or `FUTEX_LOCK_PI2`. Neither was trapped, as timers were not in N-19.

Both are now converted, and moved when the clock changes. Linux never gives them `EINTR`, so init restarts one whose trap a signal has withdrawn.

The test is `a_wait_for_a_mutex_that_inherits_priority_ends_at_its_deadline_by_the_nodes_clock` in `sandbox/tests/faults/shim.rs`, with no shim as its control. `asleep.rs` has the same wait under way when the clock changes.
