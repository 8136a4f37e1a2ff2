# Proving a lost message during the load

## The problem

A lost message of an at-least-once queue took 190 to 360 s to become a witness, although most were lost in the first 15 s. The proof needs [a drain](drain.md), the drain came after the load, and its search of 32.5 s
began only once the true time had caught up with every clock jump of the run. Those are drawn up to 5 minutes.

## Options

Only the last was built. The others were ruled out by a correct store that each would blame.

| Option | Assessment |
| --- | --- |
| Retire queues in turn, and drain each while faults go on | The plan's limit would be spent under faults. A store that starts a message's timer again at each failover delivers nothing for as long as failovers keep coming |
| The same, counting only the time in which all is healed | Sound, but that is under a third of a run, so the limit takes over 100 s. A new clock jump comes in that time, and begins it again |
| Hold the faults, and go on with the load on other queues | An adapter's program may keep a consumer on every queue, which holds one message for ever. Only closing every driver's consumers rules that out. Nor can a busy socket table show that late requests have arrived |
| End the load when a message seems lost | A correct store that was only late would get an invalid run |
| **Hold the faults, suspend the load, make the ordinary drain of that queue, and resume** | Chosen. The same code gathers the same evidence, and a correct store pays only when it is later than it has ever been |

Holding the faults has a second use. Many losses are on one replica, and the next leader would deliver the message after all.

## When to begin

The checkers already knew which messages were undelivered, on every driver's queues. They now also note when a queue *skips* one. A fixed time from then would be too long for a strict queue, and too short for one that
reorders. So the time is 1.5 times the longest delay that the store has shown. Each needless drain raises it, so there are few.

## Clock jumps

The last drain waits for every forward jump. With that rule, one jump of minutes would put off every early drain. So we asked when a store can have read a wrong clock for a given message.

| Moment | Counts | Why |
| --- | --- | --- |
| At its enqueue | Yes | A queue in a table makes a message visible from "now" |
| At any later dequeue of its queue, even one that succeeded or failed | Yes | A prefetch or an internal retry can hide a second message |
| While it rests, and no dequeue is sent | No | |
| Before its enqueue | No | This is the one case that the last drain excuses and an early one does not. It takes a node that keeps a wrong time after the heal, and stamps new messages with it |
| At any time, if the queue has had an unknown dequeue | Yes | That request may arrive much later, and is the usual way for a message to be hidden |

The plan's own queues have an unknown dequeue from the first fault on. So at-least-once loads now have [audit queues](audit-queues.md) too. Those also hold a backlog of all ages, and are read to their end within a second or so.

## Results

RESULTS

## What is left

- A loss that needs an unknown dequeue, in a run that has had a long forward jump, still waits for the last drain.
- The limit of 32.5 s is nearly all of the time. A plan that sets a lower `tester.final_reads_timeout` gets its witness that much sooner.
- A run that goes on after the loss makes the last drain too, and searches again if other queues lack messages.
