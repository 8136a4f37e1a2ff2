# Checking a billion operations

## The problem

Six hours of the nightly plan are 864 million operations. To check that many live in 90 minutes, a run must hold 160,000 op/s. We first did so on 16 cores of one machine, with the record on tmpfs, and then on 80 separate machines with the fault search.
[The benchmarks](earlier-figures.md#a-nights-volume) have the result.

## The bottleneck was the store

Each row is one run of 12 to 30 s of `bench/fleet/night.toml`, without faults.

| Raft groups | Workers | `--linger` | Median op/s | Our next guess |
| ---: | ---: | ---: | ---: | --- |
| 8 | 8,000 | none | 145,000 | The hottest key's leader is saturated, so spread the other keys |
| 15 | 8,000 | none | 122,000 | Wrong. Perhaps so many sockets overflow the cache |
| 10 | 4,000 | none | 112,000 | Wrong again |
| 8 | 8,000 | 3 ms | 167,000 | |
| 10 | 10,000 | 6 ms | 182,000 and 168,000 | **Chosen** |
| 15 | 14,000 | 10 ms | 159,000 | |

A profile put half of the CPU in the store and a third in the tester. The store's syncs were so fast that its commit batches were small, and each batch costs eight messages.
With `--linger`, a leader waits a few milliseconds between batches. That is off by default, because the seeded bugs were tuned without it.

Checking was never the limit: two checkers took 0.4 cores, and stayed a third of a second behind.

## What grew

After the run's second tenth, the checkers grew by 92 MiB and the recorders by 52 MiB. **We attributed the checkers' growth to cold keys, which explain under a third of it.**
A key of rank *r* has been drawn after *n* draws with probability 1 − exp(−*n p*ᵣ), and takes 68 bytes:

| Tenth of the run | 1 | 2 | 4 | 6 | 8 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Keys expected, millions | 3.00 | 4.57 | 4.96 | 5.00 | 5.00 | 5.00 |
| Their MiB | 202 | 298 | 322 | 324 | 324 | 324 |
| The checkers' other MiB | 92 | 123 | 130 | 159 | 189 | 189 |

A run of 200 s with 100,000 keys and a fault every 20 s grew by the same 66 MiB, with a thirtieth of the operations. So the growth follows the faults, and not the record's length.
The likely cause is the allocator's high-water mark: a hung operation holds the watermark back for a timeout, and later operations queue at 150 bytes each. We did not show that directly, and left it.

A recorder's index had an entry for every 16 KiB, which came to 35 MiB.

| Option | Assessment |
| --- | --- |
| Keep the index on disk | One more file that can be lost or damaged |
| Keep no index, and bisect a file by its checksums | Several reads for one, and subtle around large frames |
| **Keep one entry in 256 KiB for a full file** | Chosen. A reader that is catching up reads that much at a time anyway. The index for 36 GB is under 4 MiB |

Recorders also reached 140 MiB in the short run, because their disk check read whole files on any pool thread, and each thread's heap stayed that large. With one thread for the check they stay at 66 to 68 MiB.

On separate machines the search left 3.1 million outcomes unknown, nine times as many, and the six checkers grew by 580 MiB after the second tenth, while drivers and recorders stayed within 10%.
An unknown write may take effect at any later time, so a checker keeps it, at about 100 bytes. We estimate that this and the coldest keys explain half of the growth; the rest was not profiled.

| Option | Assessment |
| --- | --- |
| Forget an unknown write after some minutes | A store that applies it later would be accused of inventing a value |
| Keep only its position in the record, and read it back when a value is unexplained | Exact, and about a sixth of the size. Not built |
| **Keep it, packed** | Chosen. A night's worth is 230 MiB for each of six checkers |

## Sizing the run on separate machines

We sized the run from a trial that held 295,000 op/s. The next set of VMs of the same kind held 242,000 at first and 221,000 after half an hour, with the drivers' machines saturated and
the same CPU in each process throughout. A run ends by time and not by count, so it stopped 0.7% short of 864 million. A longer one needs a lower `rate` or larger disks, since
a fleet admits a run only on machines with room for the record that its offered rate would write.

## What is unexplained

**A run of 788 million operations on separate machines was invalid.** A power loss, a partition and a pause together hit all 20 nodes, and the reference store was not ready 30 s after the heal, though it recovered later.
One node installed two snapshots 71 s apart, which suggests that it could not catch up under the load. We guessed that a leader queues snapshots ahead of its heartbeats on a slow link. A test with a link of 1 MB/s disproved that,
and the fix made things worse, so both were dropped.

**One short run ended `incomplete` with no operations,** at a load average near 100. Its logs were not kept, and 14 more starts passed. [A launch bug](test-suite.md#bugs-that-load-exposed) that was fixed later would fit.
