# D-432 Under a clock fault, a deadline given to `futex_waitv` or a POSIX message queue was wrong by the clock's whole offset

Status: fixed.

A review of the limits found it. With the wall clock an hour behind, `mq_timedreceive` timed out at once. The calls were not trapped, as in [D-221](D-221-mutex-that-inherits-priority.md).

`mq_timedsend`, `mq_timedreceive`, `futex_waitv` and the `futex_wait` of Linux 6.7 are now converted, and moved when the clock changes. Unlike the older waits, they go on after a handler with `SA_RESTART`, and a move keeps that. `io_uring` is [D-436](D-436-deadline-in-a-ring.md).

The tests are `a_message_queue_and_the_newer_futex_calls_time_out_by_the_nodes_clock` and `a_jump_past_their_deadline_ends_those_calls` in `sandbox/tests/faults/deadlines.rs`.

Cost: on a node with clock faults, a trap for each such call that has a deadline.
