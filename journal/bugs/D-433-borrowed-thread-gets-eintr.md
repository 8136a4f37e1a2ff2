# D-433 A change of a node's clock ended a timed wait with `EINTR`, in the thread that init borrowed to set a timer

Status: fixed.

A review of the limits found it, left by [D-131](D-131-ignored-signal-ends-a-timed-wait.md). Only its own process can set a POSIX timer, so init stops one of its threads for that. The stop ends an `epoll_wait` or a `sigtimedwait`, which init restarts only for a thread that it goes on tracing.

Init now keeps tracing any thread whose call it has ended in that way, so D-131's fix applies.

The test is `a_change_of_the_clock_ends_no_timed_wait_of_the_thread_that_sets_a_timer` in `sandbox/tests/faults/deadlines.rs`.

Cost: the process is traced until its next `exec`. Init did not see the first such wait begin, so that one may last up to twice its length.
