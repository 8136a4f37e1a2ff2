# D-436 Under a clock fault, an absolute deadline given to `io_uring` is wrong by the clock's whole offset

Status: open.

A review of the limits found it, with [D-432](D-432-deadlines-of-queues-and-futex-waitv.md). With the wall clock an hour behind, a ring's timeout of 100 ms ends at once. A store that asserts otherwise is blamed. Relative timeouts are not affected by a jump.

The deadline is no argument of a system call. It lies in a request, in memory that the store shares with the kernel. To convert it, init would have to trap every submission, and change the store's memory and change it back. It could not move the deadline at a later jump without a request of its own in the store's ring, and a ring that the kernel polls makes no call to trap. This has not been tried. The monotonic deadline that `io_uring_enter` itself takes since Linux 6.12 is not converted either, which matters only under a change of rate.

The test is `known_bug_d_436_a_rings_deadline_is_by_the_nodes_clock` in `sandbox/tests/faults/deadlines.rs`, with a true clock as its control.
