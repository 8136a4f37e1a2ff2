# Reducing the tester's CPU

## The problem

The targets are four cores at 40,000 op/s, and three times what `redis-benchmark` spends on a request to the same store. The first build that gave correct verdicts took 83 µs an operation.
[The benchmarks](earlier-figures.md#the-testers-cpu) have the current figures. The shares below were read from `perf record -g`.

We expected `redis-benchmark` to take under 10 µs a request. It takes 27 µs, because a send on one machine pays for the whole delivery: two veths, the bridge, the store's TCP stack, and waking the store's thread.

## What was changed

| Change | Why | Gain for each operation |
| --- | --- | --- |
| The commit interval is a fifth of the time between one worker's operations, from 2 to 10 ms | [Recorders pay for each sync](record-replication.md#cpu-follows-commits-not-operations), and drivers for each commit. The cost is a later read after each write, which [chasing reads](home-keys.md) solve | Recorders 21 to 9 µs, drivers 49 to 43 |
| An RPC client keeps 64 idle connections and not 8, and certificates use P-256 | We blamed start-up. In fact the nemesis polls 15 nodes four times a second, which made 28 P-384 handshakes a second | Agent and nemesis 5.8 to 1.3 µs |
| `br_netfilter` is off in the run's namespaces | Every bridged packet walked the empty IP hooks | Too small to measure alone |
| A commit's requests are sent one node at a time | In drawn order, a node falls asleep between two of its requests, and every send pays to wake it. This reason is inferred from the gain | Drivers 50 to 45 µs |

## The cost of each driver

Going from five drivers to ten raised the cost from 58 to 74 µs. We removed suspects one at a time. Each column is a round of `bench/runs cost --duration 8s --var faults=`, in µs an operation.

| Variant | Round 1 | 2 | 3 | Kept |
| --- | ---: | ---: | ---: | --- |
| Ten drivers | 79.3 | 76.3 | 71.8 | |
| Five drivers | 57.9 | 56.3 | 55.9 | |
| Checkers poll every 100 ms and not 40, with few surveys or disk checks | 73.9 | 70.7 | 68.2 | The poll interval |
| A driver looks for new orders every 10 ms and not 2 | 75.3 | 73.1 | 70.2 | Yes, at half the commit interval |
| All drivers commit at the same instants | 74.5 | 74.2 | 70.6 | No: the load becomes ten times as bursty |
| `mimalloc` | 78.5 | 72.4 | 70.1 | No: it changes every process's memory use |
| Recorders sync on their main thread | 71.3 | 67.1 | 66.1 | No: the median wait went from 13 ms to 25 |

**We expected the hand-off between threads to be much of a recorder's cost.** The last variant halved the recorders' CPU only because it halved the commits. A recorder pays about 0.3 ms for each sync,
and ten streams need twice the syncs of five.

## Rejected

- **Tuning the driver's own code.** It is 40% of the samples, with no function over 2.5%.
- **Several requests in one packet** would save most of the rest, but the requests would queue behind each other in the store, and an adapter must not buffer.
- **Collecting replies on a timer** would save wake-ups, and widen every operation's interval by as much.
