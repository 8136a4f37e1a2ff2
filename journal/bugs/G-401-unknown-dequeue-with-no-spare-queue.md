# G-401 An unknown dequeue excused a loss in a FIFO queue that had no spare left

Status: open, in part.

- **Found by** a review of the documented limits. [W-3](W-3-unknown-dequeues-excuse-losses.md) left it.
- **How it showed.** A shared queue had used its own share of the spares, which is none for most of 100 `keys` with the default `audit_queues`. It then stayed in use, while other queues were idle, and each of its unknown dequeues could explain the loss of one later message.
- **Why the checker can't help.** A correct store may apply such a dequeue at any later time, so the history is legal ([J-20](J-20-unknown-dequeue-in-flight-excuses-a-loss.md)).
- **Fix.** That queue's load goes to the other shared queues and their spares, and then to the audit queues (`driver/src/queues/shared_queues.rs`).
- **Tests.** `the_load_leaves_the_last_spare_queue_after_an_unknown_dequeue`, and those of that file.
- **Limit.** Once every shared queue has had an unknown dequeue, what the audit queues can't take still goes to the shared ones. [The journal](../flat-queues.md#when-the-spares-run-out) says why. Only audited messages earn a pass.
  `known_bug_g_401_no_message_goes_to_a_queue_that_has_had_an_unknown_dequeue` is expected to fail. The history is legal, so only a new request that creates queues during the load can close this.
