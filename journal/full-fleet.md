# A fleet full of nightly runs

## The questions for separate machines

One large machine holds the rate with 2,000 workers, and can't say what happens between small ones, or to one etcd under 750 agents.

On 25 one-core machines, and one for etcd:

1. How many workers and drivers does the register plan need to hold 40,000 op/s within 1%, and where does a worker's time go with 2,000?
2. Do larger pages shorten the FIFO drain, and smaller batches of a shard the registers' final reads?

Then once, on up to 750 such machines:

3. Do 30 runs of the three plans at once each get the right verdict at their rate, while the tester's machines fail, the leading controller's among them?
4. Why did etcd stall in [the last trial](fleet-trials.md#24-runs-at-once), and why were two correct stores' runs `invalid` there?

Only 500 machines could be had, so there were 19 runs. Every figure is from a single run of a release build without LTO, on VMs whose hosts took 5 to 15% of their time.

## How many workers

Registers, with six drivers and seed 11, for 80 s:

| Workers | Mean op/s | Median | Unknown in partitions | Final reads a second |
| ---: | ---: | ---: | ---: | ---: |
| 2,000 | 30,162 | 31,326 | 8.1% | 53,000 |
| 4,000 | 38,985 | 40,187 | 8.4% | 95,000 |
| 6,000 | 38,931 | 40,130 | 6.6% | 116,000 |
| 8,000 | 39,231 | 40,263 | 10.2% | 118,000 |

**2,000 workers can't hold the rate there.** By Little's law each has 50 ms for an operation. The 6.1% that timed out took up to 150 ms, which is 9 ms of the mean, or 365 workers at the full rate. The rest took 37 ms at the median, and we estimate 44 on average.
That is already 50 ms. The measured turn was 66 ms, so about 16 went on waiting for a commit or a tick. A tester that never waited would reach the rate only with every worker always busy, and only by avoiding sick nodes would it have room.
With no fault in force those workers made 32,500 op/s, so the store's latency is the limit, and not the partitions.

From 4,000 on, what is missing is the seconds in which the nemesis has stopped all 15 nodes. Every connection is then refused, and the drivers make 15,000 to 22,000 attempts a second. Those were 7 s of that run's 90, and are a far smaller share of ten minutes.

| Option | Assessment |
| --- | --- |
| Keep 2,000 workers | The plan as shipped misses its rate by a quarter on the machines that it is meant for |
| A shorter timeout | 100 ms would save 3 ms of 66, and make more healthy answers unknown |
| The store's `--linger`, to spare its machines | It [hides a seeded bug](flat-operations.md#a-wrong-guess) |
| **Ship 4,000, or 8,000 for at-least-once queues, and say what 2,000 give** | Chosen. An idle worker costs nothing |

## The final reads

With four drivers the registers' final reads had made 42,000 a second. Six drivers alone took that to 95,000, on another cluster.

**A wrong guess:** that a driver should spread them over more shards at once. It sorts 20,000 keys by shard, so its workers are all at one or two. Sorting 2,048 at a time took 28 and 21 s where that had taken 16, and was dropped.

The FIFO drain waited in each page for its longest queue ([P-101](bugs/P-101-slow-fifo-drain.md)). With one page, 125,000 queues took 59 to 66 s, where 224,000 had taken 200 s on another cluster.
Nearly all of that is the queues that are kept to the end, whose 1,750 or so messages take about 30 ms each. The gain of putting them first was not measured alone, and after a load of two minutes, which had one page either way, the drain took 32 s against 16.

## 19 runs at once

The load was 10 minutes. A machine was destroyed unless it says frozen, in the fourth to seventh minute. etcd's leader was killed in the ninth, and one run noticed, for 2.8 s.

| Plan | Clocks apart | Bug | Machine that failed | Verdict | Mean op/s | Final reads, s | Then the verdict, s |
| --- | ---: | --- | --- | --- | ---: | ---: | ---: |
| Registers | 50 ms | | The leading controller's | pass | 39,960 | 60 | 1.9 |
| | 50 ms | | A driver's | pass | 39,916 | 57 | 1.7 |
| | 50 ms | `deposed-leader-reads` | The leading controller's | violation | 40,025 | 57 | 39 |
| | 50 ms | `dropped-write:1/1000000` | | violation | 40,114 | 45 | 2.4 |
| | | | The nemesis's and a checker's | pass | 40,039 | 46 | 3.6 |
| | | | Two of three recorders', at once | incomplete | | | 282 |
| | | `ack-before-fsync` | | violation | 37,088 | 122 | 30 |
| FIFO | 50 ms | | The leading controller's | pass | 39,784 | 66 | 1.9 |
| | 50 ms | | The leading controller's, during the drain | pass | 39,912 | 58 | 3.8 |
| | 50 ms | `queue-loses` | The nemesis's and a checker's | violation | 39,917 | 59 | 53 |
| | | | A driver's | pass | 39,914 | 59 | 3.6 |
| | | | A store's | pass, on a fresh cluster | 40,001 at the median | 68 and 49 | 2.3 |
| | | `queue-reorders` | | violation | 39,927 | 61 | 55 |
| At-least-once | 50 ms | | The leading controller's | pass | 39,899 | 27 | 4.5 |
| | 50 ms | | The leading controller's, frozen for 20 s | pass | 39,927 | 32 | 5.9 |
| | 50 ms | `queue-loses` | A store's, frozen for 20 s | violation | 38,235 | **1,069** | 80 |
| | | | A recorder's and a checker's | pass | 39,866 | 30 | 5.4 |
| | | | A driver's | pass | 39,285 | 31 | 4.4 |
| | | `ack-before-majority` | | violation | 37,665 | **777** | 53 |

A leading controller's machine also had a recorder and a clock. A lost machine cost a run up to 7 s of counted load.
The run that lost a store's machine waited ten minutes for it, as designed, and so took 24 minutes. The one pass that was over 1% short had suspended its load in its first 30 s, to drain a queue whose message was overdue.

The two long drains waited about four minutes for clock jumps to pass, and the rest is [P-104](bugs/P-104-search-of-many-queues-takes-minutes.md).
The live view also went on showing an early drain's search after that had ended, which is fixed. Two more mistakes, which changed no verdict, are among [the known issues](../docs/results/known-issues.md#a-tool-that-falls-short).

Neither of [the last trial's false alarms](fleet-trials.md#the-two-false-alarms) recurred. The lost store's machine repeats the first.

## etcd

Three members with 8 cores each took 1,000 commits a second. No request of a monitor on their machines took over 1.1 s, but a member logged up to 540 requests a second as slow.

Profiles showed why: a member that served half of the agents spent up to 9.5 s of each 15 scanning old revisions for watches, under the lock that every request needs ([P-103](bugs/P-103-watches-from-old-revisions.md)).
The last trial had one member and more runs, so it had over twice as many such watches. We take that for the cause of its stall of 39 s, and of a later one of 3 s, but **did not reproduce either.**

**Two wrong guesses.** That etcd served 6,000 reads a second: its counter includes each comparison and read within a lease's renewal, which has about six. And that every watch was to blame, since each begins a few revisions behind. Only one that was cancelled again and again was far behind.

## Where the time goes

The register run that lost no machine, by `bench/fleet/breakdown`, from samples 5 s apart. The limits are estimated as [before](where-the-time-goes.md#the-table).

| Phase | Took, s | Limit, s | Half of the machines done | 90% | Last | Why the last were last |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Start | 4.8 | 0.6 | | | | 19 runs started at once |
| Load: 24.4 million operations | 611 | 600 | 611 | 611 | 611 | The clock ends it, after the last episode's heal |
| Heal | 0.9 | 0 | | | | |
| Final reads: 5.8 million | 45 | 10 | 44 | 45 | 45 | Keys are dealt out in rounds |
| Verdict | 2.4 | 0.1 | | | | One controller |
| Archive and fetch | 49 | 8 | | | | Not sampled by machine |

| Phase | Machines | Computing | Kernel and interrupts | Taken by the host | On disk | Waiting | Packets a second |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Load | 15 of the store | 17% | 48% | 13% | 0% | 22% | 12,900 |
| | 6 of drivers | 23% | 35% | 6% | 0% | 36% | 9,400 |
| | 3 of recorders | 11% | 22% | 5% | 1% | 60% | 4,600 |
| | 1 of a checker and the nemesis | 22% | 28% | 8% | 0% | 42% | 7,400 |
| Final reads | 15 of the store | 15% | 37% | 7% | 0% | 40% | 10,500 |
| | 6 of drivers | 28% | 30% | 5% | 0% | 36% | 9,300 |
| | 3 of recorders | 15% | 38% | 5% | 4% | 38% | 6,300 |

During the load the tester took 3.7 cores, or 92 µs an operation: drivers 36, agents 21, nodes' inits and disks 20, recorders 5, checkers 4 and the rest 6. The store took 38.

## What the fix of the watches gains

That needs hundreds of agents and an idle machine, so one of 32 cores ran `bench/fleet/scale` with each build in turn.
With development builds, 240 agents and 30 small runs, etcd's members together took 5.6 cores before and 5.2 after, and all runs passed. **That one pair does not show a gain.**
It was taken in the load's first 50 s, when no watch is far behind yet, and nobody profiled it. A longer try, with both builds at once, overloaded the machine: the new build's 30 runs passed, and the old build's had not ended after 400 s.
So the fix rests on the profiles above, and on a test that no watch waits from an old revision.
