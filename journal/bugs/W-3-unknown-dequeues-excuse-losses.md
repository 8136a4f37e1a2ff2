# W-3 An unknown dequeue excused the loss of any later message of a shared FIFO queue

Status: fixed.

- **Found by** a review of the known limits, and reproduced by an independent test of the promises.
- **How it showed.** A store dropped 10 acknowledged messages of a shared queue and ignored 10 dequeues. It passed, with `writes.excused` 10.
- **Cause.** That history is legal, and the load kept using a queue for the whole run, however many excuses it had collected.
- **Fix.** A shared queue retires at its first unknown dequeue. The load drains it, and sends new messages to a spare queue, on which the drivers agree through the controller (`driver/src/shared_queues.rs`).
- **Tests.** Those of that file, and `the_load_leaves_a_shared_queue_after_an_unknown_dequeue` in `driver/tests/driver/drain.rs`.
- **Cost.** Up to half of `audit_queues` are spares. Where queues are prepared in advance, the default is doubled, so the audit keeps as many.
- **Limit.** A loss is still excused by an unknown dequeue that comes before the lost message is due, or that the other drivers have yet to hear of. A queue with no spare left keeps its excuses, and 100 `keys` have few spares each unless `audit_queues` is large.

Each run below lasted 4 s, had 4 shared queues and `audit_queues = 2000`, and lost one message of the busiest queue.

| 2% of the requests | Caught before | Caught after |
| --- | --- | --- |
| Are ignored | 0 of 12 | 8 of 12 |
| Take effect, and get no reply (the audit's `fifo-excused`) | 11 of 12 | 11 of 12 |

**A wrong guess.** `fifo-excused` was expected to pass nearly always before the fix. Its unknown dequeues do take a message, so most of them excuse no other.

[J-20](J-20-unknown-dequeue-in-flight-excuses-a-loss.md) traces the losses that are still missed.
