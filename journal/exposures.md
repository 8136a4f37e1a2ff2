# Scenarios that a minute never completed

## The problem

[The enumeration](enumeration.md) caught 84% of the bugs whose scores had guided it, and 32 of 60 tries on the unread ones. It had been steered by 51 noisy tries.
This time we listed the classes of published bugs, each as a trigger and an exposure, and counted from the fault journals of *correct* stores how often a minute completes each (`bench/scenarios`).
That count can't be fitted to a set of bugs. Nor does it show that a completed scenario catches one.

## The classes

The classes are model-labelled. The examples are from issues that we read in excerpt, or from our earlier lists. The counts are means of six runs of 60 s,
two of each three-node blind store, three at a time on four cores of a busy machine. "Before" is a release build of `a3e500ca`, and "after" a development build.

| Scenario | Example | Before | Runs with one | After | Runs with one |
| --- | --- | ---: | ---: | ---: | ---: |
| A deposed leader is asked | etcd 0.4 | 10.3 | 100% | 16.3 | 100% |
| … with its clock behind | Consul 54 | 2.2 | 100% | 2.2 | 100% |
| A leader is left without a quorum | Kafka 0.8's in-sync set | 0.0 | 0% | 0.7 | 67% |
| A voter restarts in its term | ZooKeeper 4643; figure 8 of the Raft paper | 1.5 | 83% | 2.2 | 100% |
| A leader is lost during a catch-up | ZooKeeper 4785; NATS 7038 | 0.2 | 17% | 0.8 | 83% |
| A peer's connection is reset | jetcd 0.8.2; Redpanda 3039 | 4.2 | 100% | 6.5 | 100% |
| An old message arrives late | etcd 20418 | 2.7 | 100% | 3.8 | 100% |
| The only carrier crashes | Kafka's KIP-101; ClickHouse 116316, a directory not synced | 21.8 | 100% | 18.5 | 100% |
| … after a stalled sync | ZooKeeper 4646 | 3.5 | 100% | 3.8 | 100% |
| … after a disk failure | WiredTiger 4045 | 9.8 | 100% | 2.8 | 100% |
| … after a torn write and a restart | cqlite 1390 | 2.5 | 83% | 1.8 | 83% |
| … and can't read a file | An error taken for the end of a log | 3.8 | 100% | 2.8 | 100% |
| The only carrier is damaged | Kafka's KIP-966; NATS 7038 | 0.7 | 67% | 2.7 | 100% |
| A disk fails, with no restart after it | NATS 5382 | 1.3 | 83% | 2.2 | 100% |
| A snapshot replaces old state, which leads | HashiCorp Raft 697; openraft 753 | 4.3 | 100% | 5.0 | 100% |
| A repaired node leads | NATS 7549 | 5.0 | 100% | 4.8 | 100% |
| An install is crashed | openraft 559; Redis-Raft 43 | 1.0 | 67% | 2.7 | 100% |
| A checkpoint or a start is crashed, and leads | ClickHouse 111339 | 13.3 | 100% | 13.8 | 100% |
| A checkpoint fails, and leads | A failed save that is ignored | 3.7 | 100% | 5.0 | 100% |

## What was wrong

| Flaw | Change |
| --- | --- |
| A chain of crash points began at the earliest step of an install. Each later one then fired in the node's *start*, which has the same renames. So the late steps of an install were never crashed | A crash point lets pass as many operations of its kind as a start makes. The steps just before a name changes come first, and mostly get a kill, since a power loss undoes the last change |
| An election was interrupted by delaying every packet, and so often did not happen | The voter is crashed before its second, third or fourth write |
| The only carrier was damaged less than once a minute, in any file | A family of its own. `bit-flip` and `truncate` take `files`, and the search takes those in turn |
| The older patterns had repeated crashes, disk failures with no restart, a leader lost during a catch-up, and a restart with the leader late. The enumeration had lost them | Restored, as preludes to a rotation and as families |
| Compactions come too seldom for a chain to wait for one | A trigger for the rare operations is armed throughout other episodes |
| A new leader's sweep drew keys with replacement, from a budget that only skipped reads refilled | It has each key of the last 3 s once. Operations that an unavailable store could not be sent refill the budget |
| A driver had about 8 waiting audit queues, and read them by the clock, whoever led | Up to 40 more stand for 30 s, and each new leader is sent one dequeue of each |
| One replica's skipped message was often delivered by the next leader before a checker saw the skip | The driver's suspicion holds the faults |
| `--fail-fast` ended a run as `invalid` at an unreadable reply | It waits a minute, as after a crash. In the large trial below, 4 tries ended so before, and none after |
| Half of an episode was the store's own timeouts | Clocks run as fast as the plan tolerates, if that is over 50%. Blind Raft's elections took about 0.5 s in place of 0.8 s. **Only plans that raise `tolerates.clock_rate_percent` gain,** as the blind ones do |

## Catches

We read set `q`'s bugs. Of `r` and `p` we saw only each try's time. The changes were measured together, and no single one's gain in catches is known.

| Trial, on sets `r`, `p` and `q` | `a3e500ca` | An earlier form of this change |
| --- | ---: | ---: |
| One seed, 5 runs at once on 4 cores | 40 of 51 | 45 of 51 |
| Six seeds, 40 runs at once on 32 cores, in three alternating pairs | 66, 64 and 62 of 102 | 66, 60 and 57 of 102 |

**Both differences are within the noise, so no gain in catches is shown, and the goal of 90% is not met.** The correct stores passed 21 runs of 21 on each side of the second trial.

## What failed, and wrong guesses

- **That a run needs 0.6 cores, so 40 fit on 32.** They needed 0.8 each, the load average passed 200, and both builds made about 15 episodes a minute in place of 25. So our one large trial measured a saturated machine, where the change gained nothing.
- **That faster elections would give 40 episodes a minute.** The new episodes are longer, and a minute still has about 26. Checkpoints come by the count of writes, and restarts, probes and recovery windows take true time.
- **A chain of read errors with no stop between them.** The node had read its files before the next error was in force.
- **Exposing every harmed node at once.** Exposures led to more of themselves, took 11 of 26 episodes, and left one for each other family.
- **That a chain tests a checkpoint at each of its steps.** Where a start is itself a checkpoint, only the first fault meets the state of a running node. `q06` was armed in each of 3 tries and caught in none.
  Long lags now mostly crash the checkpoint that they wait for, and standing queues are also dequeued between elections. It was then caught in 3 tries of 3, which is not a blind result.

## What is left

- Several classes are completed under three times a minute, and some runs lack one.
- An at-least-once loss still takes about 34 s to prove, so it must show in the first 25 s. We found no cheaper proof that blames no correct store. Only the time after a clock jump has been outlasted is now counted.
- The steps before a name changes are repeated first, so the other steps come later. The test of a rebuild of six steps allowed 4 episodes to reach them all, and now allows 10.
- The load does not write more while a node lags. We estimate that this would save 3 s a minute.
- The published bugs of real stores were not run again.
