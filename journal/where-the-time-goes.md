# Where the nightly plans' time goes

## The questions

The main job at full size is a nightly plan: 15 nodes, 2,000 workers and 40,000 op/s under faults, on 25 machines of one core. There is one for registers, one for FIFO queues and one for at-least-once queues.
One large machine holds that rate, and has neither the cost of a network nor a host that takes its CPU time. So only separate small machines can answer these:

1. How long do the final reads, the drain and the archive take, and what is the rate with 2,000 workers?
2. Do the correct stores pass on hosts that take part of their time, and with a checker lost late?
3. What do the controller's memory and etcd's load come to?

## The method

Two fleets ran side by side: one with `7d4bee54`, and one with the baseline `82336646`. Each had 78 virtual machines of one core and 4 GiB, an etcd on two cores, and two more cores for the user's commands.
The round trip is 2 ms, over a tunnel that each machine's own core runs. `bench/fleet/host` stood them up.

Each fleet ran its build's three plans at once, against its build's reference store, with `--duration 20m --fetch-limit 100GiB` and seeds 8301 to 8303. The new plans ship with more workers, and got `--var workers=2000`.
They also commit every 20 ms where the baseline's commit every 10, and they share connections by default where the baseline's ask for it. Nothing else differs.

At minute 15 each run lost a checker's machine for good. In the FIFO runs it also had the nemesis, and in the others a recorder.
`bench/fleet/breakdown` made the tables from samples 3 s apart, and `bench/fleet/etcd-load` sampled etcd. Peak memory is the kernel's high-water mark of each process.

**Each figure is from one run of 20 minutes, and the hosts vary.** They took 7 to 12% of the time of a run's store machines in the new fleet, and 13 to 16% in the baseline's. Part of each gain below may be that, and no change was measured by itself. The new at-least-once run outlasted the five others by ten minutes.
Rates count every outcome, and rereads. The store has changed too, so its CPU time is given apart.

## The table

Each cell has `7d4bee54`, and then the baseline in brackets. **All six runs passed,** with every operation recorded and every fault confirmed.

| | Registers | FIFO queues | At-least-once queues | Limit or goal |
| --- | ---: | ---: | ---: | ---: |
| Start, s | 3.1 (4.6) | 2.7 (3.4) | 3.2 (2.9) | 0.6 |
| Load, s | 1,242 (1,208) | 1,219 (1,214) | **1,967** (1,210) | 1,200 |
| Mean op/s | 37,271 (28,582) | 39,794 (32,028) | 24,637 (20,484) | 40,000 |
| In partitions | 38,682 (26,948) | 39,684 (30,798) | 23,369 (19,662) | 40,000 |
| Unknown outcomes in partitions | 5.7% (9.7) | 6.1% (9.2) | 11.8% (14.5) | 5% |
| With no fault in force | 1.9% (2.7) | 1.2% (2.2) | 4.7% (4.7) | 0 |
| A request, ms: median; 99th percentile | 18; 106 (37; 147) | 18; 106 (27; 123) | 31; 147 (45; 147) | 2 and a sync |
| The tester's µs an operation, in the load | 81 (124) | 84 (121) | 132 (172) | 10; the goal is 60 |
| Faults a minute | 107 (115) | 199 (117) | 116 (157) | |
| Keys or queues | 2.8 million (2.0) | 176,000 (172,000) | 12,000 (14,700) | |
| Final reads or drain, s | 72 (158) | 74 (145) | 83 (66) | 14; 2; 2 |
| Half of the machines done; 90%; the last | 72; 72; 72 (157; 158; 158) | 66; 73; 74 (144; 145; 145) | 78; 81; 83 (50; 53; 66) | |
| Their operations a second | 117,000 (37,700) | 13,000 (8,100) | 13,900 (16,500) | 600,000 |
| Verdict, s | 2.3 (2.3) | 2.6 (3.9) | 2.8 (2.6) | 1 |
| Archive and fetch of 0.8 to 1.3 GB, s | 35 (81) | 31 (86) | 24 (50) | 5; 4; 3 |
| **From the load's end to a fetched result, s** | **109** (242) | **107** (236) | **110** (119) | 20; 7; 6. The goal is 300 |

The latencies are a histogram's buckets, and 147 ms is the timeout. The limits are estimates:

- The start's is one election of the store, and the load's is its duration.
- The final reads' is 10 µs of CPU for each request that the new build made, on the six drivers' cores. A drain can't reach it, since one queue's dequeues go one at a time.
- The archive and fetch's is one copy of the result at 2 Gbit/s.
- A bare client with 2,000 workers [made 47,000 to 61,000 op/s](two-thousand-workers.md#the-limit) on such machines, with no faults.

### What the machines were doing

These are the register runs, up to the 90% mark. "Kernel" includes interrupts, and is mostly sending.

| Phase | Machines | Computing | Kernel | On disk | Taken by the host | Waiting | The run's own processes, of those | Packets a second |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Load | 15 of the store | 16% (16) | 47% (50) | 0% (0) | 10% (14) | 26% (19) | 19% (19) | 11,000 (13,100) |
| | 6 of drivers | 22% (24) | 39% (42) | 0% (0) | 9% (8) | 30% (26) | 22% (25) | 10,300 (11,100) |
| | 5 (4) of the other roles | 11% (15) | 23% (32) | 1% (2) | 4% (4) | 60% (45) | 14% (21) | 5,300 (6,600) |
| Final reads | 15 of the store | 14% (13) | 42% (48) | 0% (0) | 1% (12) | 42% (26) | 17% (17) | 10,100 (12,600) |
| | 6 of drivers | 29% (18) | 35% (36) | 0% (0) | 6% (9) | 30% (37) | 29% (18) | 9,500 (10,600) |
| | 4 (3) of the other roles | 13% (15) | 33% (37) | 2% (2) | 5% (2) | 47% (44) | 22% (22) | 6,300 (6,600) |

A packet is counted both inside and outside the tunnel. The processes' CPU time during the load, in µs an operation:

| | Drivers | Nodes' inits and disks | Agents | Recorders | Checkers | The rest | The store |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Registers | 35 (48) | 17 (25) | 15 (29) | 6 (10) | 5 (5) | 5 (7) | 51 (55) |
| FIFO queues | 32 (41) | 15 (22) | 16 (27) | 6 (10) | 9 (14) | 6 (7) | 40 (49) |
| At-least-once queues | 55 (59) | 27 (34) | 26 (46) | 9 (14) | 8 (7) | 8 (11) | 79 (69) |

### Why the last were last

- **The load ends by the clock,** on all machines at once. The new build makes up for load that a host's starvation may have kept from being sent, so it runs longer.
- **The final reads have no tail.** In the baseline each page waited for one driver, whose host took 22% of its time and left it 7% idle, while the other five were 34 to 52% idle.
  The new run had a driver that lost 22% too, and all six were 25 to 34% idle. But its store's hosts took only 1% in that phase, against the baseline's 12%, so the threefold rate is not the code's alone.
- **The FIFO drain waits for its longest queues,** we infer. Three quarters of its requests were made in the first 14 s. The other 60 s made 3,800 a second, with the drivers half idle.
- **The at-least-once drain was slower than the baseline's.** It followed a longer load and had about half as many messages again. One store machine lost 21% of its time and was 10% idle, and each step waits for every node.
- **The fetch is one copy over the tunnel.** After the first 7 s only one of the two controllers' machines was sending. The whole phase moved about 33 MB/s.

### Memory and etcd

| Peak MiB of | Checker | Recorder | Controller | Nemesis | Driver | Agent |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Registers | 325 (299) | 194 (182) | 157 (299) | 75 (68) | 56 (57) | 49 (72) |
| FIFO queues | 318 (277) | 55 (104) | 161 (299) | 71 (95) | 60 (55) | 46 (73) |
| At-least-once queues | 221 (184) | 162 (173) | 190 (292) | 70 (69) | 56 (57) | 47 (68) |

From minute 5 to minute 20 the leading controller grew by 0.7 MiB a minute, and the baseline's by 1.7 to 2.3.

While its three runs were under load, etcd took 0.33 cores (0.85), for 165 commits a second (158), and up to 524 MiB (586). It logged no slow request (24,828).
In its first 27 minutes it got 418,000 requests (758,000), of which 180,000 were reads (372,000) and 341 opened a watch (163,000).

## What the runs showed

### A starved load is made up, even if the workers are its limit

The at-least-once load lasted 33 minutes and not 20, and the live view said "finishing the faults" for the last 13. It ended at 48.5 million operations, which is what 20 minutes offer.
So nearly all of its shortfall was put down to the hosts, which took 12% of its store machines' time. Yet that plan has not made 40,000 op/s with 2,000 workers on any such machines.
By reading, a machine that gets 85% of its CPU time may explain 39% of a load, since that share is cubed (`results/src/account.rs`).

At this pace a night uses up the 30 minutes of `tester.max_extension` in about 80 minutes. By reading, that alone does not make it `invalid`, but from then on no late recovery or misfired fault is repeated for starvation.
The plan as shipped has 8,000 workers, and was not run here.

### The reference store took 87 s to recover from a pause

In the new register run n13 was paused for about 15 s, at the same time as the machine was destroyed. Afterwards no write succeeded on it for 87 s, and it installed a snapshot only after 64 s.
Meanwhile its machine and two of its peers' each sent 30 to 55 MB/s, where 3 is usual. Its own had no idle time, and lost 19% to its host. It had up to 2,600 descriptors open, where 55 is usual, and a peer's memory reached 812 MiB.

We infer that the leaders sent the same snapshots again and again. A leader gives up on one after 1 s and another for each 10 MiB (`tests/refstore/src/replica/peers.rs`). That was not reproduced, and we don't know why the paused node's own machine sent as much.

The load fell to about 1,200 op/s for 70 s, since the drivers send only probes once a store has used half of its limit. That is why the run's mean is 37,271 op/s where its median is 40,018.
The nemesis [voided the batch and repeated it](starved-time.md#a-late-success), since the node had waited for a processor, and the result says so. The baseline has no such repeat, and [a late recovery once made its run `invalid`](bugs/X-811-late-recovery-costs-the-night.md).
So the repeat works at full size. It also excused a delay that the store's own traffic probably caused.

### The pace of faults fell twice

| Run | Faults in each minute | What the nemesis waited for |
| --- | --- | --- |
| Registers, minutes 15 to 19 | 35, 0, 4, 53, 135 | The recovery above, for 115 s with no fault. Then it ran six episodes alone, in 63 s |
| FIFO queues, minutes 15 to 19 | 193, 35, 122, 129, 219 | Its predecessor was lost in a batch of 16 episodes. It ran the next 17 alone, in 81 s |

By reading, a retry runs alone, in case another episode made it misfire (`nemesis/src/batch/mod.rs`). Neither result has a note, which needs a fall of five minutes.
The baseline's FIFO run lost its nemesis too, and kept its pace. Its register run had two single minutes of about 60 faults, which were not traced.
Each of the new build's replacement checkers was moved to a spare machine about 15 s after the loss.

The new at-least-once run had a quarter fewer faults a minute than the baseline's. Its batches took as long, and had 8.3 episodes where the baseline's had 11.8. We have not traced why. Its two slowest minutes each had one episode that ran alone for 25 to 30 s.

### A wrong message

Seven seconds after its machine was destroyed, the new at-least-once run's command said that "the coordination store does not answer". etcd logged no slow request, the two other runs said nothing, and this one went on. It was not traced.

## Ninety minutes of the baseline

An earlier trial ran the three plans of `82336646` once each for 90 minutes, on one such fleet, with seeds 7101 to 7103. Each lost a checker's machine at minute 67.
Its hosts were worse: they took 17 to 19% of the store machines' time, and up to 70% of one's for a minute.

| | Registers | FIFO queues | At-least-once queues | Limit |
| --- | ---: | ---: | ---: | ---: |
| Verdict | **`invalid`** | **`invalid`** | pass | |
| Start, s | 3.8 | 3.4 | 3.5 | 0.6 |
| Load, s | 5,596 | 5,418 | 5,414 | 5,400 |
| Op/s; with no fault in force | 26,624; 28,083 | 27,158; 30,404 | 19,963; 22,386 | 40,000 |
| Unknown outcomes in partitions; with no fault | 10%; 5% | 11%; 5% | 15%; 7% | 5%; 0 |
| A request, ms: median; 99th percentile | 37; 147 | 37; 147 | 37; 147 | 2 and a sync |
| The tester's µs an operation | 131 | 138 | 175 | 10 |
| Final reads or drain, s | 827 | 736 | 146 | 20; 5; 3 |
| Half of the machines done; 90%; the last | 826; 827; 827 | 657; 733; 735 | 125; 139; 146 | |
| Their operations a second | 14,600 | 4,200 | 11,200 | 600,000 |
| Verdict, s | 12 | 15 | 9 | 1 |
| Archive and fetch of 2.3 to 5.8 GiB, s | 300 | 200 | 138 | 20 to 50 |

| Register run | Machines | Computing | Kernel | On disk | Taken by the host | Waiting |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Load | 15 of the store | 16% | 47% | 0% | 17% | 20% |
| | 6 of drivers | 23% | 39% | 0% | 10% | 28% |
| | 4 of the other roles | 15% | 32% | 1% | 10% | 43% |
| Final reads | 15 of the store | 9% | 31% | 0% | 17% | 42% |
| | 6 of drivers | 12% | 24% | 0% | 9% | 55% |
| | 4 of the other roles | 14% | 31% | 2% | 16% | 37% |

In the load a worker took 75 ms for an operation, of the 50 that it has. In the final reads every machine [waited for one](bugs/X-815-final-reads-wait-for-the-slowest.md) that had lost 55% of its time, so the tail was spread over the phase and all ended together.
Both `invalid` verdicts came from one starved machine: [a late recovery](bugs/X-811-late-recovery-costs-the-night.md), and [a drain that gave up](bugs/X-812-drain-gives-up-after-one-long-sweep.md).

**The baseline passed all three of its runs of 20 minutes.** So the new build's passes do not show that those two bugs are gone, and no store machine was as slow this time.

## What stands in the way

| Goal | Now | In the way |
| --- | --- | --- |
| 40,000 op/s with 2,000 workers | Within 1% for FIFO queues, and at the median for registers. **Missed** for at-least-once queues | A delivery takes two requests. With slower hosts [registers made 33,000 to 38,000](two-thousand-workers.md#both-under-faults), so there is no slack |
| 60 µs an operation | **Missed** | Drivers alone take over 30, and [their profile is flat](two-thousand-workers.md#what-stands-in-the-way). Agents, inits and disks take as much, [mostly in wake-ups](fixed-cost-of-a-fleet.md#agents-inits-and-disks) |
| 300 s from a night's load to its fetched result | Met after 20 minutes. **Missed** by extrapolation, if the record is fetched too | The fetch's 33 MB/s |

**These are extrapolated to six hours, and nothing was measured at that length:**

- The final reads of 5 million registers take 130 s at this run's 117,000 a second, which had calm hosts. They would take 400 s at the rate of the baseline beside it.
- A night's FIFO drain takes about 240 s: 6 million requests at the first 14 s's 53,000 a second, and then [a queue of 4,000 messages](ending.md#what-is-left).
- A night's result has about 18 GB of registers, which take 550 s to fetch here. By default the record stays in the archive, and that fetch was not timed.
- A leading controller that keeps its growth ends the load at about 350 MiB, and needs more for the verdict.

## Earlier trials

### The variants

These were single runs of the register plan at `cec993aa`, on 25 such machines. They led to shared connections, six drivers and [the changes that hold the rate](holding-the-rate.md).

| Variant | Load, s | Offered | Mean op/s | With no fault | In partitions | Store machines idle | Verdict |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| A connection for each worker, and 3 drivers | 85 | 40,000 | 13,509 | 15,997 | 11,226 | 37% | `invalid` |
| Shared connections and 6 drivers, as in all rows below | 308 | 40,000 | 35,286 | 40,758 | 34,210 | 23% | pass |
| No faults | 30 | 40,000 | 40,805 | 40,805 | | 7% | pass |
| `record_ahead = "60ms"` | 69 | 40,000 | 34,142 | 38,226 | 33,504 | 24% | pass |
| 6,000 workers | 74 | 40,000 | 39,037 | 40,967 | 40,433 | 25% | pass |
| 6,000 workers, no faults | 33 | 120,000 | 96,436 | 96,436 | | 7% | pass |

A store's machine was 7% idle at 40,000 op/s and at 96,000 alike, since the store batches whatever has queued. Above 40,000 the drivers' machines give way first.

### Wrong guesses

**That faults saturate the machines.** Twice the drivers left the rate under faults at 35,000. The workers were the limit: the 7.4% of requests that timed out held about 425 of them.

**That recording ahead would hold the rate,** since it takes 13 ms off each worker's turn. The rate did not rise. Rereads and requests to suspect nodes are not recorded ahead, which may be why.

**That reading shard by shard would shorten the final reads.** It halved their packets, and could not be shown to save time while each round still waited for the slowest node.
