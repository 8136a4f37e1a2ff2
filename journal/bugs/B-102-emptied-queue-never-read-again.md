# B-102 A FIFO queue that the load had emptied was never read after the last heal

Status: fixed.

- **Found by** an independent test of queues.
- **How it showed.** At a restart, a store brought a delivered message back into an audit queue that the load had emptied. The run passed 3 times of 3, with the message still there.
- **Cause.** The FIFO drain covered only the plan's own queues. An audit queue was read if the checkers listed it, and they forgot a queue at any answer of "empty". The reasoning was that an empty queue has nothing to lose, which overlooks that it can gain. For the same reason, a restart during the drain did not begin it again.
- **Fix.** Both queue models drain every queue that the record names. A FIFO drain is repeated after a restart, as other final reads are.
- **Rejected.** Listing a queue as unread until it is found empty after the heal. One node's answer would satisfy that ([G-12](G-12-audit-queue-emptied-at-one-node.md)).
- **Test.** `as_root_a_queue_that_the_load_has_emptied_is_read_again` in `e2e/tests/cheats/final_reads.rs`. No test restarts a node during a drain.
- **Cost.** Two dequeues at each node for every audit queue that was used.
