# J-60 A queue that hides a message for longer than the drain waits is blamed

Status: cannot be fixed.

- **Found by** a review of the known limits.
- **How it shows.** By reading: such a message is called lost. If it also keeps its queue full, the refused enqueues are a store failure.
- **What it takes.** The store must hide the message for `tester.final_reads_timeout` longer than the plan's `redelivery`, while it redelivers the drain's canaries in time. In the second case it must exceed `redelivery` by `store.ready.heal`.
- **Why no tester can know.** Until the message comes, every answer is that of a store which has lost it, or which refuses every enqueue. Any run must stop waiting, and the plan says when.
