# The fault search

[Enumeration](enumeration.md) has since replaced the patterns that are described here.

## The problem

The nemesis used to inject one fault at a time, on a timer. It caught all 22 seeded bugs, but only with scripts that were written from the list of bugs:

| Bug | Drawn faults alone, 60 s | Median | With scripts | Median |
| --- | ---: | ---: | ---: | ---: |
| `ack-before-fsync` | 5/5 | 4.7 s | 20/20 | 3.3 s |
| `lease-ignores-pause` | 5/5 | 6.4 s | 20/20 | 5.7 s |
| `wall-clock-lease` | 5/5 | 30.5 s | 20/20 | 1.9 s |
| `term-not-persisted` | 2/5 | missed | 20/20 | 5.8 s |
| `amnesiac-votes` | 0/5 | missed | 20/20 | 7.8 s |

On 21 unseen bugs, a generic plan caught 23% of its tries, and 5 of the 36 tries that need a sequence of faults. The other runs passed.

## How it was measured

[`bench/blind`](../bench/blind/README.md) has two stores, one on etcd's Raft library and one primary/backup, with bugs modelled on published ones. They were written independently
of the scheduler, and the scheduler's author saw only scores by class. A try is one run of 120 s with `kinds = "all"` and no script. All figures are from
development builds on 8-core VMs, seven runs at a time. With 129 tries, a difference of under about 8 is noise.

| Scheduler | Raft, set `r` | Primary/backup, set `p` | Both |
| --- | ---: | ---: | ---: |
| One fault at a time | 29 of 72 | 7 of 57 | 28% |
| The first search | 35 of 48 | 19 of 38 | 63% |
| Waiting for writes, interrupted catch-up, rare crash points | 60 of 72 | 26 of 57 | 67% |
| The same with feedback | 52 of 72 | 27 of 57 | 61% |
| Sharing the time among patterns | 62 of 72 | 31 of 57 | 72% |
| Crash points during a start and later in a sequence | 58 of 72 | 35 of 57 | 72% |
| The same with repeated and chained catch-ups | 58 of 72 | 34 of 57 | 71% |
| Without those, and with failing disks and reads of hot keys | 61 of 72 | 33 of 57 | 73% |

The scheduler of the sixth row was then frozen, and tried on set `s`, 16 held-out bugs. It caught **50 of 80 tries, or 62%,** against 13 of 48 for single faults. The target was 80%.

Its author then read the eight most-missed bugs of `s`, so `s` is no longer blind. The last three rows were also tried on set `t`, 12 bugs that were written afterwards.
They caught 47, 46 and **45 of 60 tries,** and single faults caught 15 of 36.

**What was not blind.** No pattern names a store or a bug, but three changes came from bugs that were known. The crash points during a start were worked out on
ZooKeeper's empty log, so finding that bug is no evidence for them. The pattern of failing disks followed misses among the seeded bugs, and the reads of hot keys followed a test store that wrongly passed.
None of the three changed the share of unseen bugs that was caught. `etcd-all.toml` has no script, but its load of mostly writes was chosen for a known bug.

## Options

**Random overlaps, or patterns.** A bug that needs three particular steps on three particular nodes is a tiny share of all random overlaps of 18 kinds. So most of the time goes to
patterns, each of which attacks one thing that every replicated store must do: carry writes from one quorum to the next, catch a node up, change leaders, recover from its own disk.
Random overlaps keep a small share, for what the patterns don't cover. We did not measure them alone.

**Timers, or events.** A fault that is shorter than an election tests nothing, and one that is longer wastes the run. Steps wait for the election itself, and mostly for a write to succeed after it.
The wait for a write came second: a store that needs every replica takes no write until it has given up on the missing ones, and a stage with no write leaves nothing to lose.

**Listing file operations, or excluding them.** A trigger for one named operation must wait for it, and the rare ones occur only in the middle of a sequence. A trigger for *any operation except those
crashed at most often* needs no list, finds new kinds by itself, and fires soon.

**Feedback.** We built it (`d45a37a`; removed in `3a402d6`). It kept the 32 scripts that had caused the rarest log lines and file operations, and gave 40% of the turns to variations on them.
It caught 79 of 129 tries, and the same search without it 86. That is within the noise, so it gained nothing for 100 lines. Our guess at the cause: a run has only some tens of episodes, nearly every early one
causes something new, and each variation takes a turn from a pattern that has yet to be tried. It may do better over hours, which we did not measure.

**Drawing patterns, or sharing the time.** With independent draws, one run of 70 s never had three of the patterns, since the slow ones took the time. Now the one that is furthest behind its share goes next.

**More crashes for each lag, and copying from a node that has just caught up.** Most misses in set `s` were in catching up by snapshot, so we tried both (`bc2c09d`; removed in `8a116f5`). On the unseen sets they
caught 138 of 189 tries against 140, and caught them later: 73 within 30 s against 89. The longer episodes took more from the other patterns than they gave.

**Failing disks with no crash.** Disk errors and full disks were 3% of all faults, and nearly each was followed by a crash, which rebuilds whatever a mishandled error leaves in memory. A pattern of their own
did not change the share of tries (139 of 189 against 140). We kept it because more different bugs of sets `r` and `p` were caught at least once, 39 of 43 against 35, which is weak evidence.

## Wrong guesses

- **That denser single faults would do.** Holds of 0.8 to 1.2 s in place of 1 to 2 s cut the median time to a witness from 5.3 s to 4.5 s, but the bugs caught from 25 of 25 to 21. The store needs time to elect a leader while a fault holds.
- **That pausing the leader exposes a write that is applied twice.** It did in 2 runs of 4. Dropping the leader's messages to one follower did in 4 of 4, probably because the leader then keeps its place and gets the retry.
- **That each kind should first be injected alone,** as before. In a short run those single faults took most of the time. Now a kind that has yet to be confirmed is only four times likelier to be picked, and
  is injected alone only when the time left is needed for that.
- **That two to six steps are enough.** Three stages of quorums, with a crash at each switch, take more. `shrink` mostly brings a failure back to one to three.
- **That steps could simply queue for a node.** One that waited for a step that waited for it held an episode for 40 s.
- **That an empty set of targets was harmless.** It was written as `rest`, so the fault fell on every node.
- **That every node's answer was worth waiting for.** Asking who leads waited 500 ms for a frozen node, and delayed each step that followed an election.

## What is still missed

- A loss from an at-least-once queue is proved only by the drain, after the limit of 120 s. Those tries end in `violation`, and count as misses above: 7 of the 57 in set `p`, for the frozen scheduler.
- Of the three bugs of set `s` that were never caught, two are in catching up by snapshot and one needs a lagging node, a damaged log and a failover at once. Each needs four or five independent choices to go right, and a run
  has room for only a few lags that are long enough.
- etcd 3.4.23's crash during a snapshot was found in none of 12 runs of five minutes. A follower gets a snapshot only once it is 5,000 entries behind, which happened six times in the run that we read, and
  no trigger was armed for the right operation at those moments. The search does not learn which episode causes a rare event, and so can't repeat it with a trigger there. That is the next thing to try.

## Stores with two replicas

`kafka-unclean.toml` lost no message on seeds 1 to 5. Two replicas have no bare majority, so the quorum-intersection pattern was never drawn for them, and no other pattern kept one replica
out until the store gave up on it. A new pattern lets each of two replicas serve alone in turn, and the plan then lost messages on all five seeds and on a sixth.
The pattern names no store, but it followed this miss, so those seeds say nothing of unknown bugs.

## The scores of the search by patterns

```console
$ bench/blind/score --sets r,p,s,t --seeds 3 --jobs 7
```

[The blind test](../bench/blind/README.md) has 71 bugs, modelled on published ones, in a Raft store and a primary/backup store. The author of the fault search
had not read them. A try is one run of 120 s with `kinds = "all"` and no script. The baseline, commit `eac54bf`, injects one fault at a time.
**The target of 80% was met on set `r` alone.** These are development builds on 8 cores.

| Set | Bugs | Baseline | The search |
| --- | ---: | ---: | ---: |
| `r`: Raft | 24 | 29 of 72, 40% | 61 of 72, 85% |
| `p`: primary/backup | 19 | 7 of 57, 12% | 33 of 57, 58% |
| `s`: Raft, held out | 16 | 13 of 48, 27% | 50 of 80, 62% |
| `t`: both, written last | 12 | 15 of 36, 42% | 45 of 60, 75% |

Scores on `r` and `p` guided the design, so `s` and `t` are the fairer test. The score on `s` is from a slightly earlier search, since its bugs were read afterwards.
In set `p` another 8 tries (6 at the baseline) found the bug after the time limit, because only the drain proves a loss from an at-least-once queue.
The two correct stores passed 20 runs of 20.

| Share of tries caught within | 5 s | 15 s | 30 s | 60 s | 120 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Sets `r` and `p`: baseline, 129 tries | 0% | 5% | 13% | 22% | 28% |
| … the search, 129 tries | 13% | 29% | 43% | 60% | 73% |
| Set `t`: baseline, 36 tries | 6% | 14% | 22% | 36% | 42% |
| … the search, 60 tries | 15% | 28% | 40% | 63% | 75% |
| … `hunt` with 1 job, 12 tries | 17% | 17% | 42% | 58% | 67% |
| … with 4 jobs | 17% | 58% | 67% | 83% | 83% |
| … with 8 jobs | 17% | 83% | 83% | 83% | 83% |

Each bug was hunted once (`--hunt JOBS`), and a hunt's time includes its set-up.

Measured again with release builds on 32 cores (`--sets s,t --jobs 28`, seeds 101 to 103), commit `7f3d513` caught the bug in 28 of 48 tries on set `s` (58%) and 27 of 36 on set `t` (75%),
and the earlier commit `8c95808` in 26 of 48 (54%) and 26 of 36 (72%). The bugs of set `s` had been read by then, and the misses include 3 invalid tries at `7f3d513`
(1 in `s`, 2 in `t`), and 2 invalid tries and 1 catch after the time limit at `8c95808` (all in `t`).
