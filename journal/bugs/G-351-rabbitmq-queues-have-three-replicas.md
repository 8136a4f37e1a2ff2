# G-351 The RabbitMQ adapter left a queue's replicas to the broker's default

Status: fixed.

- **Found by** an independent test of the clients, by reading. No run has shown it.
- **Cause.** RabbitMQ's default is 3 replicas. Faults on 2 nodes of 5 could then take a queue's majority, and the store would be blamed.
- **Fix.** The adapter declares `x-quorum-initial-group-size` as the number of nodes.
- **Test.** `a_queue_is_declared_with_a_replica_on_every_node`, which failed before the fix.
- **Cost.** More replication in stores of over 3 nodes.
