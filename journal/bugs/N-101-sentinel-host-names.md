# N-101 `redis-sentinel` assumed IP addresses

Status: fixed.

If replicas announced host names, the first failover gave `store-failure`. With `replicaof n1`, a healthy store was never ready.

The nodes' names are in each node's `/etc/hosts`, and not in the tester's. The adapter now maps them itself, in the Sentinel's answer and in a replica's `master_host`.

A lead beside it was real too. `FAILOVER` demotes a primary without closing its connections, and a client that only read went on reading a replica. The adapter now asks for `ROLE` before each read and `cas`.
Asking before is enough: if the server is demoted between the two commands, it still holds a state from after the read began. It costs those requests a second round trip.

Tests: `adapters/tests/redis.rs`, whose Sentinel names `n1`, and `a_primary_that_was_demoted_is_not_read` there.
