# D-436 Under a clock fault, an absolute deadline given to `io_uring` is wrong by the clock's whole offset

Status: open.

A review of the limits found it, with [D-432](D-432-deadlines-of-queues-and-futex-waitv.md). With the wall clock an hour behind, a ring's timeout of 100 ms ends at once. A store that asserted otherwise was blamed. Relative timeouts are not affected by a jump.

The deadline is no argument of a system call. It lies in a request, in memory that the store shares with the kernel. To convert it, init would have to trap every submission, and change the store's memory and change it back. It could not move the deadline at a later jump without a request of its own in the store's ring, and a ring that the kernel polls makes no call to trap. This has not been tried. The monotonic deadline that `io_uring_enter` itself takes since Linux 6.12 is not converted either, which matters only under a change of rate.

The worst effect is prevented, as in [D-420](D-420-crash-after-a-known-deviation.md). Init notes whether any process of the store has made a ring, since a tester showed that the end of one may be seen only as its shell's or its parent's. If the store then exits or aborts while its clock is offset, or within 12 s after, the run is `invalid` and no store failure.
The test of that is `a_crash_on_an_offset_clock_is_in_doubt_only_if_the_store_has_a_ring`. The cost is a trap for each new ring, and that such a store's unrelated panic is `invalid` too, even if it sets no absolute deadline.
A store that hangs on a late deadline, or answers wrongly after an early one, can still be blamed.

The test of the deadline is `known_bug_d_436_a_rings_deadline_is_by_the_nodes_clock` in `sandbox/tests/faults/deadlines.rs`, with a true clock as its control.
