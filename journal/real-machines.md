# Running on separate machines

Until these runs, a fleet had been many agents on one machine. These were one-core VMs with 4 GiB each and a round trip of about 2 ms. [The benchmarks](earlier-figures.md#separate-machines) have the results.
The figures here are from single runs of a release build, read from logs and counters, and no command repeats them.

The first run passed at 40,000 op/s with no change to the code. The bugs needed a long run or an unreliable network.

## What broke

**etcd ran out of memory after twelve minutes,** at 3.8 GB. Its keys, disk and request rate showed nothing. We guessed that its Raft log was the cause, but its counters showed 12,782 open watches.
A watch is a two-way stream, and dropping the replies did not close our half. Now it does, and a test asks a real etcd how many watches it serves. No six-hour run could have finished before.

**Agents exited when etcd stayed away.** After each failed attempt to rejoin, an agent bound its port again before another task had freed it. It now binds once.

**One stall of 884 ms set a run's skew bound to 66 ms,** where the other drivers had 1 to 3 ms. A driver waited only 0.5 s for a fast clock exchange before it accepted a slow one.
It now waits for 50 times the slow exchange's length, up to 3 s. This is only a mitigation: a later run still reached 17 ms.

**Archiving disturbed other runs,** since the two copies went to any machines of the fleet. They now go to the run's own store machines. We expected that to be faster too, and it was not: 7 s for 116 MB before, and 6 to 8 s for 130 MB after.

**A network outage of 10 s at any store machine made a run invalid,** and the live view did not say that the run could no longer pass. [Outages](outages.md) has the fix.

## Finding the bottleneck

At 40,000 op/s a store machine was 70% busy, of which the store had 19%; the rest was the network stack. So `nightly.toml` has three replicas and not five, and sends most requests straight to the leader.
For higher rates the store had 20 machines of four cores:

| Drivers | Offered op/s | Zipf | Achieved | Our next guess |
| --- | --- | --- | --- | --- |
| 28 | 320,000 | 0.99 | 281,000 | The hottest key's leader is the limit |
| 28 | 320,000 | 0.9 | 277,000 | Wrong. The store's network is the limit |
| 28 | 280,000 | 0.9 | 253,000 | Wrong again: the run achieves about 88% of any offered rate |
| 42 | 380,000 | 0.9 | 345,000 | The rate is split evenly, so slow drivers fall short while fast ones idle |
| 60 | 520,000 | 0.9 | 450,000 | |

The checkers were never the limit: at 450,000 op/s, eight of them stayed about a second behind.

## Reaching 5% unknown outcomes

The nightly plan must leave 5% of outcomes unknown during partitions. A driver lets unresponsive nodes hold half its workers, so 2,000 workers and a timeout of 1 s cap that share at 2.5%.

| Change | Unknown during partitions |
| --- | --- |
| A timeout of 300 ms, which allows 8.3%, and a `leader_share` of 0.7 | 3.4 to 4.7% |
| Timeouts of 200 to 300 ms, and shares of 0.5 to 0.7 | 3.5 to 3.9% |
| Making up the time that a probe waits for an operation | 3.7 to 4.5% |
| Five replicas | 5.8%, but only 31,000 op/s |
| A store that gives up after 100 ms | 0.5% |
| **A timeout of 150 ms, and a share of 0.8** | 5.8%, at 39,361 op/s |

## Slow waits for the record

The slowest driver's p99 wait was 54 ms, against a target of 50. We blamed the recorder failover, but a run with no failure gave up to 50 ms. We then blamed slow syncs, and measured each machine:

| Machines | Sync, p99 | Preallocated | Sleep of 5 ms, p99 | CPU steal |
| --- | --- | --- | --- | --- |
| 4 recorders' | 0.9 to 1.8 ms | 1.1 to 2.4 ms | 5.4 to 5.8 ms | under 1% |
| 8 drivers' | 1.5 to 23 ms | 1.4 to 23 ms | 5.7 to 29 ms | 0.3 to 19% |

The drivers' VMs were stalling, and the busiest stalled most. The plan now has ten drivers and not eight, with one recorder and one checker fewer. The slowest driver went from 52 ms to 42 and 46 ms,
and the median rate from 38,594 to over 39,500 op/s, in three runs.

## A lost write that no client could see

A 20-minute run with `dropped-write:once` passed, although the store's log said that the bug had fired. The key had eight operations. The write was acknowledged at 107.4 s and read back at 107.8 s and 108.7 s.
A replica that was catching up dropped it at about 110 s, and the next operation, at 524 s, overwrote it. The history is legal and the pass is correct. This is the blind spot that every pass reports: in that run, 19% of writes were overwritten before any read.
