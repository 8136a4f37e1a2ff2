# W-17 A shard that gets no write after a fault is not tested

Status: open.

A review of the documents found it. The load is the sample of the shards, so one that it does not write in a recovery window may be down throughout that window. No fix has been tried.

It can be known for the shards that the adapter names. But an adapter maps keys to shards and not back, and a shard may hold none of the plan's keys, so drivers would have to search for a key of each.
`known_bug_w_17_a_shard_that_takes_no_write_after_a_fault_rules_out_a_pass` in `nemesis` shows it.

Two parts can't be known. A shard that the adapter does not name can't be aimed at. And where only the leader serves, a replica that is wrong about an old key gives no wrong answer until it leads.

A fix was designed and not built. A driver would read and then write one key of each shard that has had no write for 250 ms, and the nemesis would wait for those writes. Three things stand in its way:

- Only the `refstore` and `kafka` adapters map keys to shards. A program names its shards' leaders, and all its keys count as the first shard's.
- Kafka's load is a group model, whose few active groups need not cover the shards, so it needs a sampler of its own.
- With many shards and a low rate, the wait could outlast half of `ready.heal` and pause the load, which can deny a correct store its pass.
