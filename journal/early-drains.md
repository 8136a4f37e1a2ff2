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

The last drain waits for every forward jump, and one jump of minutes would put off every early drain.

We first built a rule for each message. A jump counted only if it was in force at the enqueue or at a later dequeue, or if the queue had had an unknown dequeue. **That was wrong.** A node may keep a time after the heal,
as a hybrid logical clock does, and stamp a new message as visible from then. After a failover that message is hidden for the length of the jump, and the rule would have called it lost. We found no rule that is narrower than the last drain's and safe.

So both drains use the one rule, and the search gives way. In the first three quarters of an at-least-once load it draws no forward jump of over 3 s. A bug that needs a long jump is still provoked, in the last quarter, and is proved as late as before.

At-least-once loads also got [audit queues](audit-queues.md), where the store creates a queue on first use. Those hold a backlog of all ages, and most are read to their end within a second, so a skip shows soon.

## Results

One run each, with `--fail-fast`, the default limits, and development builds on two shared cores. The times are from the start of the load.

| Store | Load suspended at | Witness at |
| --- | ---: | ---: |
| The reference store, `queue-loses` | 5 s | 39.5 s |
| NATS 2.12.1, `nats-power-loss.toml` for 120 s | 16 s | 51.4 s |
| Blind bug `q03`, with `kinds = "all"` | 28 s | 62.2 s |
| `q03`, on a second seed | 33 s | 67.2 s |
| `q04` | 25 s | 64.6 s |
| `q08` | 28 s | 67.0 s |

In the four blind runs the queue first skipped the message at 18 to 26 s, so each witness came 41 to 47 s after its loss showed, and **none came within 60 s of the start.**
From the skip to the suspension took 2 s in a queue with no unknown dequeue, and 7 to 11 s in the others.

The correct blind queue, NATS with `sync_interval: always` and RabbitMQ's quorum queues each passed one run, with no suspension.
The first version suspended the load for 40 to 45 s. The time of the canaries and markers now counts towards the limit if no missing message came in it, which gives 34 s.
The last drain's search counts its last `redelivery` in the same way, and counts each round's real time, up to 1 s, where it counted 0.5 s.

**A loss is provisional while the run goes on.** At first a queue that delivered its message after the early drain kept its live violation, which the verifier then rejected. The whole record now decides.

## From a witness to the exit

`bench/witness-times` on four bugs of the reference store, with registers and FIFO queues, three seeds each: a witness was confirmed 0.4 to 1.1 s after its last operation, and the command exited 0.6 to 1.4 s later.
The checkers can't pass an operation that is still in flight, so the first figure grows with `workload.timeout`, which was 1 s. A watermark for each key would remove that, and was not built.
Two waits were longer. The last heal could take 5 s, and now gets 2.5 s. A long FIFO backlog was checked again only when it had grown by a quarter, and is now checked as soon as the queue answers "empty".

## What is left

- A loss that follows a long forward jump still waits until the true time has caught up.
- A loss in the audit queue that each driver keeps to the end shows only then.
- The limit of 32.5 s is nearly all of the time. A plan that sets a lower `tester.final_reads_timeout` gets its witness that much sooner.
- A run that goes on after the loss makes the last drain too, and searches again.

## An export keeps the early drains

A review suspected that an export should drop `drained_at` when a message may be hidden, as it drops `drained`. It should not. That doubt is about the last drain, which may have lacked a node or not outlasted a clock jump. An early drain
needs every node, and outlasts the jumps before it, so the verdict spares its queues from that doubt too (`verdict/src/rules/attribution.rs`).
