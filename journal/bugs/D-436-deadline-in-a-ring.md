# D-436 Under a clock fault, an absolute deadline given to `io_uring` is wrong by the clock's whole offset

Status: fixed, in that init [records a deviation](../deviations.md) and a crash or hang after it is inconclusive. The behaviour itself remains. The test is `a_rings_deadline_is_by_the_nodes_clock_unless_that_is_reported` in `sandbox/tests/faults/deadlines.rs`. The rest of this page is from before that.

A review of the limits found it, with [D-432](D-432-deadlines-of-queues-and-futex-waitv.md). With the wall clock an hour behind, a ring's timeout of 100 ms ends at once. A store that asserted otherwise was blamed. Relative timeouts are not affected by a jump.

The deadline is no argument of a system call. It lies in a request, in memory that the store shares with the kernel. The same holds for a monotonic deadline under a change of rate, and the one that `io_uring_enter` itself takes since Linux 6.12 is not converted either.

An attempt trapped each submission, and converted the deadline where it lay. That passed the test below, but failed with any change of the clock during the wait. After a heal the timeout ended an hour early, and after a jump past the deadline it did not end. Only a request in the store's own ring can move a timeout, and the store would see that request's slot and its completion. The attempt also left the store's own `timespec` changed.
Answering `io_uring_setup` with `ENOSYS` was rejected. A store that needs a ring could no longer be tested under clock faults, and one that falls back would pass with code that it does not ship with.

The worst effect is prevented, as in [D-420](D-420-crash-after-a-known-deviation.md). Init notes whether any process of the store has made a ring, since a tester showed that the end of one may be seen only as its shell's or its parent's. If the store then exits or aborts while its clock is offset, or within 12 s after, the run is `invalid` and no store failure.
The test of that is `a_crash_on_an_offset_clock_is_in_doubt_only_if_the_store_has_a_ring`. The cost is a trap for each new ring, and that such a store's unrelated panic is `invalid` too, even if it sets no absolute deadline.

A store may also hang on a late deadline, or answer wrongly after an early one. So in a plan with a clock fault, init traps each submission and reads the requests from the ring's `fdinfo`. It reports [a problem of the host](../../docs/reference/verdicts.md#trouble-on-the-host) if the store has ever given a ring a wall-clock deadline and that clock is offset, or a monotonic one while that clock is wrong or before it slows. A tester found the last case. Later violations and store failures, real ones too, then make the run `invalid`, and a pass stands. A store with only relative timeouts is never reported.
The tests are `a_rings_deadline_is_reported_only_if_its_clock_is_wrong`, `a_rings_deadline_is_reported_if_the_clock_jumps_later` and `a_rings_deadline_is_reported_if_the_clock_slows_later`. In such a plan each submission now costs about 27 µs, where it cost 0.4.

Init misses a deadline if the kernel polls the ring, if the store submits by a registered index, or if the kernel's `fdinfo` does not list the request. It only samples a ring whose `fdinfo` is over 16 KiB. Such a store can still be blamed for a hang or a wrong answer. What is left to try is to map each ring in init and read its requests there, which would cover all but a polled ring. No way is known to make the deadline itself right.
