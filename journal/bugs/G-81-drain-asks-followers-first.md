# G-81 A FIFO drain asked followers first, and their unknown answers excused losses

Status: fixed.

- **Found by** a test of the fix of G-12. With `serves = "leader"`, nine lost messages passed, which had been a violation before.
- **Cause.** Each node was the first to be asked for some audit queues, whoever led, and a shared queue was asked at every node at once. A follower that closes the connection leaves an unknown dequeue, which can explain a loss.
- **Fix.** If only the leader serves, every FIFO queue is asked there first, and at the others once it has answered "empty". If the adapter names no leader, the node that last answered for that shard stands in for it.
- **Test.** `a_fifo_drain_asks_the_node_that_serves_before_one_that_would_excuse_a_loss`.
- **Limit.** A driver that starts after the load, and whose adapter names no leader, has no answer to go by until its first one.
