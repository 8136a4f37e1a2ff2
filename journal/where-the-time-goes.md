# Where the nightly plan's time goes

## The questions

The main job at full size is `examples/nightly.toml`: 15 nodes, 2,000 workers and 40,000 op/s under faults, on at most 25 machines of one core.
One large machine holds that rate, so it can't answer these:

1. How long does each phase take on separate small machines, what are they doing meanwhile, and which are last?
2. Why does the rate fall by a fifth there while faults are in force?
3. What gives way first above 40,000 op/s?

That takes the run's 25 machines and one for etcd.

## The method

Single runs of a release build of `cec993aa`, with seed 11, on virtual machines of one core and 4 GiB (AMD EPYC), with a round trip of 2 ms.
Their network is a tunnel that each machine's own core runs, and their speeds differ by up to two times.
`bench/fleet/host` ran each agent with `SAMPLE_SECONDS=1`, and `bench/fleet/breakdown` made the tables from the samples. So a machine's finish is known to a second, and the sampler's own CPU is among the machines' figures.

The plan as shipped can't do the job (see the variants below). The main table is of the best variant with the brief's 2,000 workers: shared connections, and six drivers on ten tester machines.
**Its load was five minutes and not six hours.** It passed, with 13.7 million operations on 953,993 keys, under 826 faults.

## The table

| Phase | Took, s | Limit, s | Half of the machines done | 90% | Last | Long tail | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| Start | 2.1 | 0.6 | 2.1 | 2.1 | 2.1 | under 1 | All wait for the store's first elections |
| Load: 12 million operations offered | 308, for 10.9 million | 300 | 308.1 | 308.2 | 308.2 | under 1 | The clock ends it, after the last episode's heal |
| Heal | 0.1 | 0 | 0.1 | 0.1 | 0.1 | under 1 | |
| Final reads: 2.9 million | 50.2 | 4.8 | 49.8 | 50.2 | 50.2 | under 1 | Keys are dealt out in rounds, so all end together |
| Verdict | 1.2 | 0.1 | | | | | One controller |
| Archive and fetch | 27 | 2 | | | | | Not sampled by machine |
| **All** | **389** | **308** | | | | | |

The limits are estimates. The start's is one election of the store. The load's is its duration. The final reads' is the floor of 10 µs of CPU for a request and its reply, on the six drivers' cores. The archive's is two copies of about 200 MB at 2 Gbit/s.

**A request took 31 ms at the median, and 123 ms at the 99th percentile,** against a round trip of 2 ms and a sync of 1 to 5 ms. Before it was sent, its start waited 13 ms for the record at the median, and 30 to 50 ms at the 99th percentile.

The machines' time up to the 90% mark:

| Phase | Machines | Computing | Kernel and interrupts, mostly sending | Taken by the host | On disk | Waiting | The run's own processes, of those | Packets a second |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Start | All 25 | 6 to 11% | 15 to 19% | 1 to 11% | 0% | 60 to 77% | 8 to 15% | 3,800 |
| Load | 15 of the store | 16% | 49% | 13% | 0% | 23% | 21% | 12,200 |
| | 6 of drivers | 23% | 38% | 5% | 0% | 34% | 25% | 9,800 |
| | 3 of recorders | 10% | 23% | 1% | 3% | 63% | 17% | 3,500 |
| | 1 of a checker and the nemesis | 20% | 26% | 15% | 0% | 38% | 24% | 7,500 |
| Final reads | 15 of the store | 15% | 52% | 17% | 0% | 16% | 19% | 14,200 |
| | 6 of drivers | 21% | 42% | 14% | 0% | 23% | 22% | 13,000 |
| | 3 of recorders | 14% | 41% | 1% | 5% | 39% | 27% | 5,700 |

A packet is counted both inside and outside the tunnel. What the waiting machines waited for is inferred from the requests' times: the drivers for the store's replies, and the recorders for the next commit.

During the load the tester's processes took 3.7 cores, or **104 µs an operation**: drivers 41, agents 24, nodes' inits and disks 20, recorders 9, and the rest 10. The store took 50. The floor is about 10.

## The variants

| Variant | Load, s | Offered | Mean op/s | With no fault | In partitions | Unknown there | Store machines idle | Verdict |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| As shipped: a connection for each worker, 3 drivers | 85 | 40,000 | 13,509 | 15,997 | 11,226 | 7.5% | 37% | `invalid` |
| Shared connections and 6 drivers, as in all rows below | 308 | 40,000 | 35,286 | 40,758 | 34,210 | 8.5% | 23% | pass |
| No faults | 30 | 40,000 | 40,805 | 40,805 | | | 7% | pass |
| `record_ahead = "60ms"` | 69 | 40,000 | 34,142 | 38,226 | 33,504 | 8.4% | 24% | pass |
| 6,000 workers | 74 | 40,000 | 39,037 | 40,967 | 40,433 | 11.2% | 25% | pass |
| 6,000 workers, no faults | 33 | 120,000 | 96,436 | 96,436 | | | 7% | pass |

## What it shows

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

The nightly plans now have shared connections and six drivers. None of these has been built:

1. Give an operation its worker only once its start is durable, re-reads too. That takes 13 of the 57 ms, where 7 are needed.
2. Hold the requests to silent nodes nearer to 5% of the load. That frees about 100 workers, which is not enough alone.
3. Bound re-reads by a share of the rate, and check that the seeded bugs are still caught.
4. Find what the agents do under faults. They took 0.45 cores with no faults and 0.85 with them, which is half as much as the store.
5. Send fewer, larger packets to the store in the final reads, where no fault is in force and latency is worth nothing.
