# G-610 A node that was always slow met the limit on latency

Status: fixed.

- **Found by** an independent test of the objectives.
- **How it showed.** One node of three took 0.9 s for every request. The load avoided it, so it got 9% of the requests, and the store met "90% within 100 ms".
- **Cause.** The requests that were due in a stall were estimated from the lane's rate while it was prompt. This lane never had been.
- **Fix.** Where every node serves, a lane was due at least an even share of its shard's calls. The least busy prompt node stands for the others, since the leader gets more. If only one is prompt, it may be the leader, so `leader_share` is taken off (`driver/src/delays.rs`).
- **Test.** `a_node_that_is_always_slow_counts_for_its_share`. [Probes](../probes.md) have since replaced the estimate.
- **Cost.** None. The estimate is too low for a slow leader.
