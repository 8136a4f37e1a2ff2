# B-509 `eventual` never read a Redis replica

Status: fixed.

An independent test of the clients found it. One replica dropped every write, and the run passed. The adapter sent each node's settled read to the primary that its Sentinel named.

A settled read now goes to the node itself, in `ttl` too. The same store gets a `divergence`. Other reads still go to the primary, so `max_staleness` means what it did.

Test: `a_settled_read_shows_the_replicas_own_copy` in `adapters`.

Cost: one more connection for each client of the final reads.

`nats-kv` had the same mistake, since neither kind of its reads names a replica. Its settled read uses a consumer that is placed on the node, as `nats-log` does. That costs about one consumer for each replica, for each read.
