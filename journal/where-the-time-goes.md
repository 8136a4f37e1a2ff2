# Where the nightly plan's time goes

## The questions

The main job at full size is `examples/nightly.toml`: 15 nodes, 2,000 workers and 40,000 op/s under faults, on at most 25 machines of one core.
One large machine holds that rate, so it can't answer these:

1. How long does each phase take on separate small machines, what are they doing meanwhile, and which are last?
2. Why does the rate fall by a fifth there while faults are in force?
3. What gives way first above 40,000 op/s?

That takes the run's 25 machines and one for etcd.

## The method

Single runs of release builds, with seed 11, on virtual machines of one core and 4 GiB (AMD EPYC), with a round trip of 2 ms.
Their network is a tunnel that each machine's own core runs, and their speeds differ by up to two times.
`bench/fleet/host` ran each agent with `SAMPLE_SECONDS=1`, and `bench/fleet/breakdown` made the tables from the samples. So a machine's finish is known to a second, and the sampler's own CPU is among the machines' figures.

The table is of the plan after [the changes that this entry led to](holding-the-rate.md), with four drivers, and 4,000 workers where it then shipped with 2,000. Two other runs shared its etcd, and a driver's machine was lost in the twelfth minute.
**Its load was 20 minutes and not six hours.** It passed, with 55.3 million operations on 2,856,828 keys, under 1,296 faults. The sections after the table are of the earlier build, `cec993aa`, on another cluster.

## The table

| Phase | Took, s | Limit, s | Half of the machines done | 90% | Last | Long tail | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Start | 2.4 | 0.6 | 2.4 | 2.4 | 2.4 | under 1 | All wait for the store's first elections |
| Load: 48.6 million operations offered | 1,215, for 46.7 million | 1,200 | 1,215 | 1,215 | 1,215 | under 1 | The clock ends it, after 7 s of incidents and the last episode's heal |
| Heal | 1.0 | 0 | 0.9 | 1.0 | 1.0 | under 1 | |
| Final reads: 8.6 million | 204 | 22 | 203 | 204 | 204 | under 1 | Keys are dealt out in rounds, so all end together. Each round waits for its slowest driver |
| Verdict | 2.3 | 0.1 | | | | | One controller |
| Archive and fetch | 72 | 8 | | | | | Not sampled by machine |
| **All** | **1,497** | **1,231** | | | | | |

The limits are estimates. The start's is one election of the store. The load's is its duration. The final reads' is the floor of 10 µs of CPU for a request and its reply, on the four drivers' cores. The archive's is two copies of about 1 GB at 2 Gbit/s.

**A request took 37 ms at the median, and 180 ms at the 99th percentile,** against a round trip of 2 ms and a sync of 1 to 5 ms. Before it was sent, the first start of a commit waited 25 ms for the record at the median, and 110 to 160 ms at the 99th percentile.

The machines' time up to the 90% mark. The lost driver's replacement shared a fifth machine:

| Phase | Machines | Computing | Kernel and interrupts, mostly sending | Taken by the host | On disk | Waiting | The run's own processes, of those | Packets a second |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Start | All 25 | 5 to 9% | 15 to 22% | 0 to 11% | 0% | 62 to 79% | 6 to 10% | 4,100 |
| Load | 15 of the store | 18% | 45% | 17% | 0% | 20% | 24% | 10,400 |
| | 5 of drivers | 29% | 35% | 20% | 0% | 15% | 31% | 9,200 |
| | 3 of recorders | 6% | 17% | 2% | 1% | 74% | 8% | 4,000 |
| | 2 of checkers | 9% | 14% | 13% | 0% | 63% | 10% | 2,800 |
| Final reads | 15 of the store | 9% | 26% | 12% | 0% | 53% | 11% | 5,700 |
| | 5 of drivers | 22% | 26% | 11% | 0% | 41% | 23% | 6,600 |
| | 3 of recorders | 7% | 20% | 1% | 2% | 70% | 11% | 4,500 |

A packet is counted both inside and outside the tunnel.

During the load the tester's processes took 3.2 cores, or **83 µs an operation**: drivers 32, nodes' inits and disks 22, agents 18, checkers 4, recorders 3, and the rest 4. The store took 58. The floor is about 10.
At `cec993aa` the tester took 104: drivers 41, agents 24, nodes' inits and disks 20, recorders 9, and the rest 10. The store took 50.

**The rate was 4% short with no fault in force as well,** so faults are no longer the cause. The drivers' machines were saturated in a quarter of the seconds, and one of the store's was only 3% idle. The FIFO plan beside it, with six drivers, held its rate. So six would probably do here too, which was not tried.

**The final reads are now the long phase,** at 42,000 a second where the earlier cluster made 57,000. Most machines are half idle, while one of the store's is 4% idle. We infer that each round waits for that node, which has a fifth of the keys. Reading shard by shard halved the packets, and can't be shown to have saved time.

## The variants

| Variant | Load, s | Offered | Mean op/s | With no fault | In partitions | Unknown there | Store machines idle | Verdict |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| As shipped: a connection for each worker, 3 drivers | 85 | 40,000 | 13,509 | 15,997 | 11,226 | 7.5% | 37% | `invalid` |
| Shared connections and 6 drivers, as in all rows below | 308 | 40,000 | 35,286 | 40,758 | 34,210 | 8.5% | 23% | pass |
| No faults | 30 | 40,000 | 40,805 | 40,805 | | | 7% | pass |
| `record_ahead = "60ms"` | 69 | 40,000 | 34,142 | 38,226 | 33,504 | 8.4% | 24% | pass |
| 6,000 workers | 74 | 40,000 | 39,037 | 40,967 | 40,433 | 11.2% | 25% | pass |
| 6,000 workers, no faults | 33 | 120,000 | 96,436 | 96,436 | | | 7% | pass |

## What those showed

**There is no long tail. The machines are busy with packets, and the workers wait for them.**

- As shipped, the drivers' machines are saturated in 88% of the seconds, and the driver itself gets a quarter of the core. The rest is the cost of 21,600 packets a second.
- With shared connections a store's machine sends about 12,300 packets a second and is 7% idle, **at 40,000 op/s and at 96,000 alike.** The store batches whatever has queued, so it fills its core at any rate, and a request takes 23 to 31 ms.
- **Under faults the limit is the workers, and not the CPU.** No machine is busier than with no faults, and 6,000 workers hold the rate in partitions. At 40,000 op/s each of 2,000 workers has 50 ms for an operation, and the mean was 57.
  The 7.4% that timed out took 163 ms each with their wait for the record, and so held about 425 workers. The rest took 48 ms: 13 or more for the record, and the remainder in the store.
- **Re-reads were 35% of the load** in the main run, and go ahead of it. So the generated load was only 23,000 op/s. With 6,000 workers they were 14%.
- The final reads ran at 57,000 a second. A night's 5 million keys would take 265 s at that rate, against the goal of five minutes for the verdict.
- Above 40,000 op/s the drivers' machines give way first: at 96,000 they are 11% idle, and the workers are again all in use.

## Wrong guesses

**That faults saturate the machines,** since an earlier trial had named more drivers' machines as the next thing to try. Twice the drivers left the rate under faults at 35,000.

**That recording ahead would hold the rate,** since it takes 13 ms off each worker's turn. It cut the load that the tester is charged with from 10% to 3%, and the rate did not rise. Re-reads and requests to suspect nodes are not recorded ahead, which may be why. We have not traced it.

## What to try, in order

The five things that this entry first listed [have been tried](holding-the-rate.md). So have six drivers for the register plan, and a quicker FIFO drain, and [that entry](full-fleet.md#where-the-time-goes) has the table of the plan as it ships. These have not:

1. Merge the agent's many periodic checks into fewer wake-ups.
2. Deal out the next round of final reads before the last has ended, so that a slow node always has work and holds up no other.

## The questions for the next trial

Only separate small machines show these. Each build gets the three nightly plans at once, on 75 machines and one etcd, with `82336646` beside it.

1. How long do the final reads, the drain and the archive now take, and what is the rate with 2,000 workers?
2. Do the correct stores pass on hosts that take a fifth of their time, and with a checker lost late?
3. What do the controller's memory and etcd's load come to?
