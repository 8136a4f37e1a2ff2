# Recording starts ahead

## The problem

A worker waited about 12 ms for its start to be committed. On one-core machines, where a reply takes 22 ms, the nightly plan's 2,000 workers were then too few. Recorders also pay for each commit.

## The design

With `tester.record_ahead`, a whole start is written when it is chosen, and takes a worker that much later, once it is durable. The time of sending is still in the outcome.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Whose operation is a start with no worker? | The record has spare worker numbers, each with one operation at a time | A queue for each worker puts a start behind one that hangs |
| Its node falls silent meanwhile | It is held for 250 ms, and then recorded as unsent | Sending it anyway: 60 ms of a leader's load can be more than all the workers |
| When is a key's wait sampled? | When the request leaves | When it is chosen, which charges the lead to the store |

Deletes, queues, group models, retries, rereads and probes take the short path.

## Measured

The nightly plan on 32 cores, with three drivers, no faults and the store's `--linger=4ms`. The bugs had one run each, of 5 s.

| | Off | 60 ms |
| --- | --- | --- |
| Drivers, µs an operation | 33.2, 34.1, 32.7 | 34.1, 33.3, 34.4 |
| Recorders | 5.8, 5.9, 5.5 | 5.5, 5.2, 5.4 |
| Keys with a stale read under `follower-reads` | 265 | 180 |
| Keys with a wrong swap under `split-swap` | 136 | 133 |
| Keys under `late-invalidation`, with one driver on three cores and no linger | 45 | 35 |

**So it is off by default.** It saves no CPU to speak of, and shows brief staleness on fewer keys. It remains for a plan whose workers limit its rate. That gain was not measured on separate machines.
The packet audit's `ahead` scenario, which kills two drivers, holds every promise.

## A wrong guess

**That the recorders would fall to 1 µs.** They did with one driver, three nodes and a timeout of 1 s: 1.1 against 2.2. In the nightly plan they did not. Any job on the short path hurries a commit, and in smaller runs a lane that stalled for 50 ms provoked thousands of rereads,
so that is the likely cause. We did not count the commits.
