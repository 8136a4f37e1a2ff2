# J-20 An unknown dequeue can still excuse a FIFO queue's loss

Status: cannot be fixed.

- **Found by** a review of the known limits.
- **How it shows.** After [W-3](W-3-unknown-dequeues-excuse-losses.md), a store that ignored 2% of its requests and lost one message was caught in 8 runs of 10.
- **Cause.** We logged the ignored dequeues. In both runs that passed, one of that queue had been sent 18 to 104 ms before the lost message, and had yet to time out. In the other 8, none had.
- **Why no tester can know.** A correct store may delay that dequeue, give it the message and lose the reply. Its clients then see the same history. The same holds for a dequeue of the last retries.
- **What the load does.** Half of it goes to audit queues, which have one operation in flight. They hold up to 4,096 messages, so a loss that needs a deeper queue falls only on shared ones. A higher limit would only move that bound, and lengthen each drain.
