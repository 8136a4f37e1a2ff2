# Holding the rate with 2,000 workers

## The questions for separate machines

A packet between small virtual machines costs many times what it does on one large machine. So only 25 of them, and one for etcd, can answer these:

1. What do 2,000 workers make there with a bare client and the same store? That is the limit.
2. Where does a worker's turn go, and why do 5% of requests time out with no fault in force?
3. What does each change to the store and to the driver gain by itself?

The goal is 40,000 op/s under faults, and 60 µs of the tester's CPU an operation. **Neither is met.**

The machines had one core each (AMD EPYC), and their network is a tunnel that each machine's own core runs. The hosts took 10 to 22% of the store machines' time, and up to 50% of one's.
Which machine was slow changed within minutes, and that moved the rate more than any change below did. So the paused-clock tests and the packet counts are better evidence than the rates. The builds are release builds, and the new ones have no LTO.

## The limit

`bench/fleet/bare_client.rs` ran on six machines with 2,000 workers in all, against the 15 nodes, for 8 s a trial. There was no fault, record, overlay network or FUSE disk.

| Load | Store | op/s | Mean, ms | Median, ms | Over 150 ms | A store machine's TCP segments a second |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 40,000 offered, every 20 ms | Old | 39,800; 39,800 | 27; 23 | 12; 12 | 3.3%; 1.8% | 12,500 to 13,000 |
| | New | 39,600; 39,800 | 18; 15 | 7; 7 | 1.9%; 0.8% | 10,200 to 11,100 |
| As much as the workers can, every 2 ms | Old | 61,300; 47,400 | 31; 40 | 24; 24 | 0.6%; 4.4% | 13,100 to 14,400 |
| | New | 60,200 | 31 | 17 | 2.8% | 12,600 to 13,100 |

In the new store's second trial at 40,000, three clients were still running when the nodes were stopped, so it is of the other three. Its second unlimited trial ended when a request was not served in 750 ms.

**So 2,000 workers can make 47,000 to 61,000 op/s there.** Under faults the 5% of requests that time out hold 300 of them, which leaves about 40,000 to 52,000. The tester is within twice that limit, and the goal is near the limit itself.

## Why requests time out with no fault in force

**They wait for a machine that has too little CPU time, and they do so without the tester too:** 0.6 to 4.4% of the bare client's took over 150 ms.

In one run of the nightly plan with no faults, 3.9% timed out. About 94% of those were answered late, and so are not unknown in the record. Of the rest, 96% had gone to two of the 15 nodes, and ten nodes had none.
The slowest node answered in 85 ms at the median and 246 ms at the 90th percentile, where most took 17 to 29 and 48 to 72. In ten runs of the earlier tester with no faults, the share was 0.2 to 0.6% in the three whose worst host took under 25% of a store machine's time, and 1.4 to 4.1% in the other seven.

By reading, the driver then keeps the share near 5%: a silent lane gets probes at 4% of the rate, whether a fault or its host has silenced it.

## The store's changes

The earlier tester ran the nightly plan with no faults, for 15 s or a little more. [A patch](patches/refstore-rounds-and-batches.patch) to the earlier store has each variant behind a switch.

| Variant | Median request, ms | A store machine's packets a second | Its idle time | Kept |
| --- | ---: | ---: | ---: | --- |
| As it was | 18; 23 | 12,306; 11,594 | 9%; 7% | |
| Links delay their TCP acknowledgements | 18 | 11,381 | 11% | Yes |
| ... and a replica hands over its messages in batches | 23 | 11,682 | 8% | No |
| ... and one entry is in flight at a time | 15; 18 | 11,304; 11,438 | 14%; 11% | No |
| ... or one round, for reads and writes together | 15; 13 | 10,493; 11,006 | 15%; 17% | Yes, above 1,000 requests a second |
| ... and rounds are 5 ms apart | 13 | 10,903 | 19% | No: [a timer hides a seeded bug](flat-operations.md#a-wrong-guess) |

Each packet of the store's is counted about 3.4 times, with the tunnel's own. Under faults, rounds 10 ms apart gave 39,300 op/s twice, where no timer gave 38,200 and 39,100, and the old store 36,500 and 38,000.

**The cost:** on one machine, a fifth of the nightly plan showed `late-invalidation` on 502, 347 and 355 keys, where the old store and tester showed it on 530, 436 and 476.

## The driver's changes

| Change | Why | By itself |
| --- | --- | --- |
| An at-least-once delivery gives its worker back while it is recorded | It held the worker for a whole commit | On a paused clock, 200 workers hold 4,000 op/s where they made 3,400 |
| The queue of recorded starts follows the recent commits' waits, from two commit intervals' worth up to four | With a commit of 50 ms it ran dry | Not separated |
| A lane's silence counts from when its request leaves | The wait for the record made healthy nodes suspect, which brought probes and rereads | On a paused clock, no rereads with no fault. On the machines they stayed at 14 to 18% of the load, since real silences use up their budget |
| A turn of sends ends between two nodes | A node's requests of one commit were split over two packets | Too small to see |

Rereads wait in the same queue as other starts, so they hold no worker until they are durable. Nothing changes in the record: the time of sending is in the outcome, so an earlier start orders nothing.
A driver that dies leaves up to twice as many unsent starts, which are unknown. `tester.record_ahead` stays off.

## Both, under faults

Each load was 60 s, or 30 s for queues, and ran on to make up what its plan owed. All passed. The record's wait is the median of each driver.

| Plan, seed | Tester | Store | Mean op/s | Unknown in partitions | Faults a minute | The record's wait, ms | Tester, µs an operation; of that drivers |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| Registers, 21 | Old | Old | 27,977 | 9.7% | 113 | 50 to 55 | 118; 40 |
| | New | Old | 36,319 | 7.5% | 86 | 23 to 24 | 106; 41 |
| | New | New | 35,063 | 9.9% | 125 | 24 to 41 | 114; 43 |
| Registers, 22 | Old | Old | 33,912 | 8.3% | 113 | 23 to 26 | 104; 39 |
| | Old | New | 38,264 | 6.9% | 86 | 22 to 24 | 88; 35 |
| | New | Old | 32,145 | 8.1% | 115 | 25 to 51 | 113; 42 |
| | New | New | 33,546 | 8.2% | 126 | 55 to 70 | 102; 39 |
| Registers, 23 | New | New | 38,460 | 8.5% | 77 | 23 to 24 | 103; 40 |
| Registers, 22, `copies = 3` | New | New | 37,283 | 9.9% | 69 | 23 | 108; 41 |
| At-least-once, 21 | Old | Old | 20,058 | 12.2% | 67 | 47 to 51 | 150; 51 |
| | New | Old | 22,939 | 14.1% | 55 | 45 to 59 | 143; 52 |
| | New | New | 24,103 | 11.0% | 59 | 54 to 98 | 129; 46 |

**The register runs show no gain of the driver's changes through that noise.** The queue's runs had much the same waits, and gained 14% from the driver and 5% more from the store.

## The seeded bugs

`faultline selftest --engine simulated --seeds 1` caught 59 of 61, and its 20 controls passed. The two others then ran on three seeds, which are too few to tell a loss from chance:

| Bug | Caught before | Now |
| --- | ---: | ---: |
| `snapshot-in-two-files` | 2 | 1 |
| `even-quorum` | 3 | 2. On seed 1 a group stopped serving, and the run was invalid |

## What stands in the way

- **A slow recorder.** A commit waits for both of its two copies. In the runs with waits of 50 ms, the 99th percentile was 270 to 370 ms, which no queue covers. One recorder shares its core with the leading controller, which sent 8 to 16 MB a second. A third copy lets a commit leave out the slowest. Its one run had no slow recorder to compare with, so the plans keep two.
- **The tunnel,** with the VM's own init, takes 37% of a store's machine, and the store 10 to 20%.
- **The driver's 35 to 43 µs.** A third is in the kernel, and the largest part of that is being woken for each packet of replies. No function of its own has over 2.6%, and allocation has 7%.
- **The nemesis's machine sets the pace of faults.** When its host took a quarter of its time, they fell from about 165 a minute to between 18 and 66, and the runs passed. The table's runs had another machine for it.

## Wrong guesses

**That a replica's thread wakes the network's for each message, and so sends a packet for each.** Neither batches nor `SCHED_BATCH` saved any.

**That the wait for the record caused most rereads.** It causes some, but on these machines a healthy node is often silent for 50 ms.
