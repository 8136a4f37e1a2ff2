# G-401 An unknown dequeue excuses a loss in a FIFO queue that has no spare left

Status: open.

- **Found by** a review of the documented limits. [W-3](W-3-unknown-dequeues-excuse-losses.md) left it.
- **What it takes.** A shared queue has used its share of the spares, which is small with 100 `keys` and the default `audit_queues`. It then stays in use, and each of its unknown dequeues can explain the loss of one later message. `writes.excused` counts those.
- **Why the checker can't help.** A correct store may apply such a dequeue at any later time, so the history is legal ([J-20](J-20-unknown-dequeue-in-flight-excuses-a-loss.md)).
- **What is left to try.** One pool of spares for all the queues, and sending a queue's load to another that has no unknown dequeue. Both only put off the end of the spares, where queues are created in advance. No fix has been tried.
- **Why settled reads don't help.** They can't tell whether an unknown dequeue is still to come. To stop enqueuing, as the test asks, would end the only load that has concurrent consumers. The lost coverage is already not counted: only audited messages earn a pass.
- **Test.** `known_bug_g_401_the_load_leaves_the_last_spare_queue_after_an_unknown_dequeue` is expected to fail.
