# W-17 A shard that gets no write after a fault is not tested

Status: fixed.

A review of the documents found it. The load is the sample of the shards, so one that it does not write in a recovery window may be down throughout that window.

A write to each shard that the adapter places a key in is now one of the [obligations](../obligations.md). The nemesis waits for it and logs `ShardsWritten`, which the verdict and the verifier require. The key that is sent waits and is retried as any other, so a shard that stays down is blamed by the rules for keys.

Two parts can't be known. A shard that the adapter does not place keys in can't be aimed at, which holds for every adapter but `refstore` and `kafka`. And where only the leader serves, a replica that is wrong about an old key gives no wrong answer until it leads.

Tests: `a_shard_that_takes_no_write_after_a_fault_rules_out_a_pass` in `nemesis`, and the golden script `availability/obligations.txt`.
