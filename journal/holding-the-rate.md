# Holding the rate under faults

## The problem

On 25 one-core machines the nightly plan reached 35,286 of its 40,000 op/s under faults, because its 2,000 workers were all in use ([the measurements](where-the-time-goes.md)).
On one large machine it held the rate, at 80 µs of the tester's CPU an operation. The goals were the rate within 1%, and 50 µs, or 30 with shared connections.

## The questions for separate machines

One large machine's packets cost a fraction of what they do between small virtual machines. So only 25 such machines, and one for etcd, can answer these:

1. Do the changes below bring the mean rate under faults to within 1% of 40,000?
2. Do the two queue plans, which have never run at full rate, hold it, and how long do their drains take?
3. How many drivers, and how long a commit interval, suit those machines?
4. Does each plan hold its rate for 20 minutes, and keep its verdict when a tester's machine is lost at the peak? The three run at once, on 75 machines and one for etcd.

[Those runs](earlier-figures.md#each-nightly-plan-for-20-minutes) answer the last. The answer to the first is no: **it took twice the workers.**

## What was changed

| Change | Why | By itself |
| --- | --- | --- |
| An operation takes its worker once its start is durable. A driver may choose two commit intervals' worth more than it has idle workers | A worker spent 13 of its 57 ms waiting for the record | On a paused clock, 200 workers hold 4,000 op/s at 46 ms a request. Not separated on real machines |
| Probes of silent lanes are 4% of a heavy load, and no longer half of the workers | They were up to 15% of it | Unknown outcomes on one machine fell from 3.4 to 4.0% of all operations to 2.2 to 2.6%, with the other changes to the driver |
| Rereads have a budget of an eighth of the rate, beyond which a leader's sweep ends with the recent writes | They were 35% of the load | Not alone. It is a soft bound, since the keys at risk and the recent writes are always read |
| Large drivers commit at the same instants of the run's timeline | The store syncs once for each arrival of requests | Nodes' inits and disks, below |
| The nightly plans commit every 20 ms, and not 10 | The wait now costs no worker | Drivers and recorders, below |
| A pair of nodes with no fault is probed by one datagram and its answer, and not by eight | A probe of 15 nodes was 3,400 datagrams, and over half of a local agent's samples were in `sendto` | The agent, from 4.9 to 5.8 µs to 3.2 to 3.9, although there are twice the drivers to probe |
| The callers of one burst share an attempt to connect, and a link is replaced after 150 ms of silence and not 50 | A slow node got 184 new connections a second, about 40% of the segments that it sent | No gain in rate could be seen through the machines' noise |
| After the load a request may take 1 s | [M-700](bugs/M-700-final-reads-of-a-slow-node.md) | Final reads that had not ended after 2 minutes took 20 s, after a third as much load |
| Final reads and drains go shard by shard | Requests then share packets | Not alone |

The first and the fourth apply only from 128 workers a driver. In a small driver a few hung requests can hold every worker, and a queued operation would wait out their timeout.
They are also off under `store.objectives`, whose probes must not queue. Shared connections are the default from the same size, since a smaller driver seldom has two requests for one packet.

## The tester's CPU

`bench/runs cost --duration 20s --seed 11` on 32 idle AMD EPYC cores, with 2,000 workers and release builds without LTO. The rows ran in turn, three times. Each figure is the median, in µs an operation.

| Variant | Drivers | Inits and disks | Recorders | Agent | The rest | All, in each run |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `5347624e`: three drivers, a connection for each worker | 40.7 | 22.4 | 6.6 | 5.7 | 6.1 | 79.4, 80.0, 82.7 |
| Six drivers, shared connections, commits every 10 ms | 34.2 | 22.9 | 8.4 | 3.7 | 7.0 | 80.4, 74.7, 74.8 |
| ... at the same instants | 34.8 | 18.9 | 8.9 | 3.4 | 6.9 | 76.8, 72.1, 72.8 |
| Every 20 ms, at any instants | 29.3 | 20.8 | 6.1 | 3.2 | 6.4 | 67.7, 65.8, 65.8 |
| ... at the same instants | 29.0 | 13.5 | 6.1 | 3.2 | 6.9 | 59.6, 57.8, 58.9 |
| ... with two drivers, which reached only 39,200 op/s | 16.0 | 13.5 | 3.2 | 3.2 | 6.3 | 41.7, 41.4, 48.3 |

A driver costs about 4 µs an operation by existing, with its stream: 0.16 of a core. A disk's cost is three wake-ups for each of the store's syncs, and its profile is flat but for those.
**So 30 µs is out of reach with 45 synced logs and more than one driver.** What is left is reading replies on a tick by the kernel's timestamps, and one thread for a disk. Neither was built.

On a one-core machine an agent takes 22 to 31 ms a second, whatever the rate, in 300 to 700 wake-ups. Of a store machine's 31, the main thread has 13.5, blocking calls 8, probes' answers 3, beacons 2 and the health monitor 2.
Beacons are also 480 packets a second each way, a sixth of such a machine's. They were left, since fewer would miss an outage of 200 ms.

## The seeded bugs

The selftest's plans have too few workers to meet these changes. So a third of the nightly plan (5 nodes, 2 drivers, 667 workers, 13,333 op/s, shared connections) ran in simulation for 15 s, with 14 bugs and 3 seeds.

| Build | Caught, of 42 | `late-invalidation`, seconds to the witness | `deposed-leader-reads` |
| --- | ---: | --- | --- |
| Before | 41 | 1.1, 0.3, 1.1 | 1.1, 1.0, 3.3 |
| Now, every 10 ms at any instants | 42 | 2.0, 0.3, 1.1 | 1.1, 1.0, 3.3 |
| Now, every 20 ms at the same instants | 42 | 2.0, 0.3, 1.8 | 1.0, 1.0, 12.2 |

The other bugs' times differed no more than their seeds do. Briefly stale reads may take longer to find at 20 ms, which three seeds can't settle.

## On separate machines

Both clusters were slower than the last one. A busy machine lost 10 to 30% of its time to its host, and the worst 60%. In the first cluster, three or four nodes answered in 200 to 500 ms, and **with no faults** the rate was 31,522, with 7% timeouts.
So its comparisons, of 30 s each, are mostly noise: 26,600 to 35,300 op/s for commits every 10, 20 or 25 ms, with four or six drivers. The second cluster gave these medians:

| Plan | Workers | op/s over 90 s | Workers | op/s in the next minute |
| --- | ---: | ---: | ---: | ---: |
| Registers | 2,000 | 32,080 | 4,000 | 40,229 |
| FIFO queues, with four drivers and then six | 2,000 | 34,679 | 4,000 | 40,150 |
| At-least-once queues | 4,000 | 34,589 | 8,000 | 39,877, outside an early drain |

A request took 37 to 45 ms at the median and over 50 on average, so 2,000 workers can't make 40,000 a second whatever the tester does. An at-least-once delivery holds its worker for two requests and a commit: with 2,000 workers that plan made 21,600 op/s in the first cluster.

## Wrong guesses

**That the wait for the record was most of what was missing.** It was 13 ms where 7 were needed, but the store's latency on these machines varies by more than that from one day to the next.

**That a queued operation should leave as soon as a worker is free.** Each then leaves in a packet of its own, just when the store is slowest. They now leave at the next commit or tick.

**That committing at the same instants gains nothing,** as [an earlier entry](tester-cpu.md#the-cost-of-each-driver) found. That trial had a connection for each worker and short intervals. At 20 ms it takes a third off the disks.

**That rarer commits would relieve the store's machines.** They send about 10,000 packets a second at any interval. Half of a node's segments are acknowledgements, and its Raft groups begin another round whenever the last has ended.

## What ships

The plans first kept their 2,000 workers, since a rate that needs more has not met that goal. They now have [the workers that hold the rate](full-fleet.md#how-many-workers), and say what 2,000 give.
