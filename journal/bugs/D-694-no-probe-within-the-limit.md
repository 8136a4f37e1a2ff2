# D-694 With a timeout longer than `ready.heal`, a correct store can be blamed while a lane with a lost request waits for its next probe

Status: open.

A tester of the fix of [D-601](D-601-hang-with-a-timeout-near-the-limit.md) found it, in a toy log store with a limit of 4 s and a timeout of 20 s. Lost requests held only 3 of a driver's 12 workers, yet it sent nothing for 6.6 s, and the store was blamed with "no write of k1 succeeded".

A lane with an unanswered request gets one probe every `timeout * silent lanes / (workers / 2)`, which was 6.7 s (`probe_gap` in `lanes.rs`). If that and the timeout are both over the limit, the store may not be asked in time.

The fix of [D-690](D-690-lost-requests-hold-every-worker.md) covers the tester's case, in which the driver sent nothing at all after the heal: such a run is now `invalid`. It does not cover a driver that sends anything down another lane, such as reads while its writes wait.
That was shown with simulated reports, and no run has yet blamed a correct store so. The test is `known_bug_d_694_a_store_is_not_blamed_while_a_drivers_writes_wait_for_a_probe_and_its_reads_go_on`, in `nemesis/tests/blocked_drivers`.
The gap can also give a faulty store the wrong blame. In one run a single read hung just after the heal, its driver sent one more request in the next 4 s, and the store was blamed for a write that it was not sent.

A cap on the gap was tried, in a simulation of the lanes with those numbers, and made it worse. The probes that a fault loses use up all 6 that may be in flight, and none follows until they time out.
After a fault of 4 s, the first write came 2.7 s after the heal without a cap, and 17 s after it with a cap of a quarter or an eighth of the limit. After a fault of 8 s it was 5.3 s and 13 s.

What is left to try is to excuse a key whose own lanes got no request since the heal. For that a driver must report its last request by shard, and not only by node.
Until then, keep `workload.timeout` under half of `ready.heal`.
