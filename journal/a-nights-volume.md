# A night's volume

A night is 864 million operations. To check that many live in an hour and a half, a run must hold 160,000 op/s. [On separate machines](real-machines.md)
that had taken 165 cores, most of them spent on tunnels, and the run was invalid. So we tried one machine: 16 cores of a 32-core Intel Xeon VM, whose other
16 were busy compiling. [The benchmarks](../docs/benchmarks.md#a-nights-volume) have the result, a pass at 1,084 million.

## The bottleneck was the store

Each row is one run of 12 to 30 s of `bench/fleet/night.toml`, without faults and with these settings changed. They are noisy: one row was run twice.

| Groups | Workers | `--linger` | Median op/s | What we thought next |
| ---: | ---: | ---: | ---: | --- |
| 8 | 8,000 | none | 145,000 | The hottest key's leader has one networking thread, and it is full. Spread the other keys |
| 15 | 8,000 | none | 122,000 | Wrong: more groups are slower. So perhaps it is the cache, with so many sockets |
| 10 | 4,000 | none | 112,000 | Wrong again |
| 8 | 8,000 | 3 ms | 167,000 | |
| 10 | 10,000 | 6 ms | 182,000 and 168,000 | **Chosen** |
| 15 | 14,000 | 10 ms | 159,000 | More workers now cost more than they bring |

A profile put half of all the CPU in the store and a third in the tester. Nodes that led nothing, and so served hardly a client, still took a third of a core each.
The store's group commit has no timer: what arrives during one sync makes the next batch. But these syncs are very quick, so batches are small,
and each costs eight messages and their wake-ups. With `--linger` a leader waits out a few milliseconds between batches. It is off by default, because the
seeded bugs were tuned without it.

The store also got mimalloc, since the C library's allocator was about a tenth of its networking threads' profile. The last row has it. We did not time it alone.

Checking was never the limit. Two checkers took 0.4 cores between them, and were about a third of a second behind.

## Why the record was on tmpfs

The machine's one disk was shared with five builds, and had little more room than the record needs. We feared that a stall of it would cost the only try that
there was time for. As it turned out, a probe that synced twice a second never waited over half a second. So the caution was needless, and it leaves
this run with nothing to say about disks.

## What we did not learn

**Why the store was slow to recover on separate machines.** We guessed that a leader queues one snapshot after another on a slow link, ahead of its claims to
lead. We wrote the mend, and a test with a link of 1 MB/s, and the old code passed that test: the Raft library already waits for a heartbeat's answer before it sends
another. The mend made things worse, so both were dropped. Here the store recovered from all 73 faults.

**Why one short run ended `incomplete` with no operations,** at a load average near 100. Our script deleted its logs. Fourteen more starts all passed. A
[launch that snowballed under load](steady-tests.md#what-the-load-found-in-the-system) was mended afterwards and would fit, but that is a guess.
