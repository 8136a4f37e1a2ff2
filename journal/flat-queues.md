# A night of queues

## The problem

A night is 864 million operations. Extrapolated from runs of up to 32 minutes, neither queue model could finish one on machines with 4 GiB:

| What grew | Figure |
| --- | --- |
| At-least-once queues were gathered whole at the end, into a `/tmp` that was memory ([L-400](bugs/L-400-spill-into-memory.md)) | 1,024 MiB for 28 million operations |
| Every unknown dequeue used up a queue, in both models | 3 to 4 million queues a night. Past 1.9 million the drain's request was too large ([L-401](bugs/L-401-drain-of-two-million-queues.md)) |
| One driver drained them all, with about 40 operations for each at-least-once queue | 345 s from the load's end to the exit, after 32 minutes |
| A FIFO checker | 21 bytes an operation |

## Checking at-least-once queues

Each delivery needs an enqueue, and a duplicate may come hours late. So something must remember 400 million enqueues.

| Option | Assessment |
| --- | --- |
| Forget a message some minutes after its delivery | A late duplicate would be called invented |
| Fetch the enqueue from the record, since a value names its writer | No copy at all. But a consumer that is reset replays millions of messages, each a chunk's read from a recorder |
| An ordered map on disk, as for idle keys | A tree's insertion for each message, where nearly all are never looked up |
| **A log for each worker, of differences between sequence numbers, with the queue of each** | Chosen. 2.5 bytes a message, measured, and a lookup reads one block of 1 KiB |

Only the last was built. The verifier's `Ledger` does the matching and makes the certificate, in the live check and in `faultline-verify`. The analysis keeps its own set of undelivered messages, and a pass needs both to be empty.
A queue that does not add up names its messages, and the recheck gathers only the operations of those. That still reads the whole record.

The counts of reorderings and early nulls leave out messages that are never delivered, which is known only later. So an answer that overtakes some messages is kept as a claim on the last of them, and counts when any is delivered.
On 1,200 generated histories the verdicts equal those of the whole history. So do the counts, except that a delivery with no enqueue counts as a duplicate. Before, a long queue's counts were too low (J-95).

## The last drain

| Option | Assessment |
| --- | --- |
| Leave retired queues out of the last drain, and reread them in turn during the load | A replica that restores an old snapshot in the last minute would go unseen. That is sampling |
| **Read every queue that was ever used, and bound their number** | Chosen |

- An unknown dequeue excuses nothing in an at-least-once queue. It was abandoned only because the request might still arrive and hide a message. So it now rests for 150 s and is used again, and runs shorter than that are as before.
- A FIFO queue can't be used again, so the default allowance ends at 2 million. With three replicas that is 6 million requests, or 150 s at 40,000 op/s. A queue whose first sweep is clean gets no second, since the load had found it empty.
  **The price:** a night would have used about twice as many, so its audit queues are at times short of supply.
- The backlog's limit fell from 8 to 2 million messages, which the drain must fetch too. **The limit did not hold.** A driver counted neither the unknown enqueues that took effect nor duplicates,
  and a run with an even mix ended with 128,000 messages after 6.6 million operations, or 17 million in a night. The count now errs the other way, which an answer of "empty" corrects.
- All drivers drain, a page at a time. **A wrong guess:** that any division would do. A queue's refusals are held against the store only if the same driver has had that request served, so with one queue each a dead queue was `invalid`. Each driver now gets at least 16.
- In a load of 30 minutes or more, no drawn clock jump outlasts the load, since the search for a hidden message waits for it.

### A drain with late answers

A drain was reported not to have ended after 280 s, with 3% of answers late. On the driver's paused clock it does end. Each late answer holds a worker for a timeout, and nearly every queue had an unknown dequeue after its canaries, so all three attempts were made in full.
The attempts are only a courtesy, since the search for a missing message covers the same case. The drain now makes no further attempt if over an eighth of the queues would need one.

| 3% of answers after 1.5 s, 50 workers, a timeout of 1 s | Queues | Virtual seconds |
| --- | ---: | ---: |
| Three attempts | 256 | 77 |
| Now | 303 | 32 |
| Now, with `keys = 2000` | 1,795 | 118 |

We did not have the original plan, so 280 s was not reproduced.

## When the spares run out

[G-401](bugs/G-401-unknown-dequeue-with-no-spare-queue.md): a shared FIFO queue with no spare left went on taking messages that an old unknown dequeue could excuse. No finite supply outlasts a night's faults, so the question is where the load goes.

| Option | Assessment |
| --- | --- |
| Send no message to such a queue | The store can't lose what it is not sent, so that run passes too. It ends the only load with concurrent consumers, which shows duplicates and reorderings |
| Enqueue to a last clean queue, which gets no dequeue until another is released | Its whole backlog becomes excusable at the first fault of its reading |
| No pass if only an old unknown dequeue explains a loss | A correct store can apply one minutes late. And where faults are frequent, a recent one is always at hand |
| Create queues during the load | The only complete answer. It needs a new request in the adapter protocol, and was not built |
| **Use every clean queue first: the other shared ones and their spares, and then the audit queues** | Chosen |

Where unknown dequeues are rare, the pool now lasts. Where they are frequent and queues are prepared in advance, most of a long run's shared load still goes to queues that have had one.

**A wrong guess:** that any rank could stand in for another. Half of them are one driver's [home keys](home-keys.md), and a driver that is sent to another's panics ([L-801](bugs/L-801-substitute-is-anothers-home-key.md)). The driver's rig has one driver, so only the audit saw it.

## Memory

[The benchmarks](../docs/results/benchmarks.md#queues) have the curves.

**We blamed a FIFO checker's growth on unknown dequeues, and most of it was something else.** With those on disk and the count of audited messages cut down to the backlog, a generated night still took 522 MiB after its first tenth.
The verifier's state of each retired queue was an empty deque that had kept the capacity of its longest backlog. Copying the state after each cut, with no other change to what is kept, gave 157 MiB.

A FIFO queue's window is unpacked, checked and packed again whenever it has grown by a quarter, and the profile is flat but for `malloc`. That is six times the live rate, but a checker that is replaced in the fifth hour needs about 45 minutes to read the record again. [Later work](hot-keys.md) made that quicker.
