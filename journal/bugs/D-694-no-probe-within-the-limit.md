# D-694 With a timeout longer than `ready.heal`, a correct store can be blamed while a lane with a lost request waits for its next probe

Status: fixed.

A tester of the fix of [D-601](D-601-hang-with-a-timeout-near-the-limit.md) found it, in a toy log store with a limit of 4 s and a timeout of 20 s. Lost requests held only 3 of a driver's 12 workers, yet it sent nothing for 6.6 s, and the store was blamed with "no write of k1 succeeded".

A lane with an unanswered request gets one probe every `timeout * silent lanes / (workers / 2)`, which was 6.7 s (`probe_gap` in `lanes.rs`). If that and the timeout are both over the limit, the store may not be asked in time.

The fix of [D-690](D-690-lost-requests-hold-every-worker.md) covers the tester's case, in which the driver sent nothing at all after the heal: such a run is now `invalid`. It did not cover a driver that sent anything down another lane, such as reads while its writes waited.
A correct toy store showed that too. Its third node lost the requests of a pause of 2 s, with the same limit and timeout, and 1 run of 2 ended as a `store-failure` with "no operation succeeded on n3".
The gap could also give a faulty store the wrong blame. In one run a single read hung just after the heal, its driver sent one more request in the next 4 s, and the store was blamed for a write that it was not sent.

A cap on the gap was tried, in a simulation of the lanes with those numbers, and made it worse. The probes that a fault loses use up all 6 that may be in flight, and none follows until they time out.
After a fault of 4 s, the first write came 2.7 s after the heal without a cap, and 17 s after it with a cap of a quarter or an eighth of the limit. After a fault of 8 s it was 5.3 s and 13 s.

The nemesis now asks when the part that missed its limit was last sent a request: all writes, all reads, each node, or the writes or reads of a waiting key's shard, which that key's driver reports (`last_send` in `nemesis/src/observe/traffic.rs`).
If such requests hang on some nodes, the one that was asked least recently counts, since it may be the leader while the followers refuse at once. The rest is as in D-690 and [D-692](D-692-driver-freed-as-the-limit-ends.md): the run is `invalid`, and the store is blamed only if it misses another limit.
This is consulted only after a missed limit, so no pass changes. The toy store's runs are now `invalid` or pass, and it is still blamed if that node hangs for good.

The tests are in `nemesis/tests/blocked_drivers`: `a_store_is_not_blamed_while_a_drivers_writes_wait_for_a_probe_and_its_reads_go_on`, its twins for a leader and for a node, and the control `a_wait_for_a_probe_excuses_the_store_for_one_more_limit_only`.
`a_waiting_key_is_reported_with_the_tries_of_its_own_shard_and_kind` checks the driver's report. No end-to-end test was added, since the outcome depends on when a probe falls due.

Cost: if `workload.timeout` is at least `ready.heal`, the blame for a node or a shard that hangs comes up to one timeout and one limit later, and the run is `invalid` if it recovers by then. In the report to the nemesis, `key_tries` replaces `last_sends`.
