# Does judging from events keep the verdicts?

Availability, attribution and coverage became pure functions of the record's events, and a power loss became silent on the network. Either could blame a correct store or lose a catch.
So release builds were compared with `8b7b9b7c` on fresh 32-core VMs (AMD EPYC). This is every run, in order.

| Commit | Test | Result |
| --- | --- | --- |
| `df7c93bb` | `bench/false-alarms`, seeds 301 to 330, 15 at once | 30 passes, 5,364 faults of 18 kinds |
| | The blind test's correct stores, seeds 301 and 302, beside those | 10 passes |
| | `bench/runs cost --seed 4201` | Pass at 40,055 op/s and 93.1 µs an operation. The baseline: 40,035 and 93.2. One run each |
| `2f734e8a` | `scripts/stores --seeds 1 --jobs 10` | **21 of 29.** The baseline passed the other eight on the same seed and VM |
| | `bench/false-alarms`, seeds 331 to 360 | 30 passes, 5,479 faults |
| | The README's etcd plan | Stale reads on 258 of 2,136 keys |
| Near it, a development build on 2 cores | `postgres-snapshot` and `etcd-upgrade`, seed 1 | The same `invalid`, and a pass |
| `9e86d63a`, before a rebase | `etcd-upgrade`, seeds 1 to 10 | 10 passes |
| | `scripts/stores --seeds 1 --jobs 10` | **26 of 29** |
| | Blind sets `r` and `p`, seeds 302 and 303 | Below |

## What only real stores showed

Seventy runs of the project's own stores passed while seven plans of real stores missed their verdicts. `bench/false-alarms` has no group model, and all seven have one.
Five were `invalid` with "the run went on before the store's limit had ended". The reasons of the two Kafka plans were not kept.

A group's reads are not retried, so the nemesis waits for one only after three failures in a row. The verdict expected it to wait for every logged read. A read that failed in one fault,
and was next sent in the following one, therefore seemed to have been abandoned in a window in which nobody had asked for it.

| Option | Why not |
| --- | --- |
| No window waits for a request that is not retried | A mistake in pacing could then give a pass |
| Infer it from `attempts` | A wait is reported only at each eighth of the limit |
| **The event says for how long the wait was sporadic** | Chosen. The driver's pacing and the event use one field |

`etcd-upgrade` was `invalid` since the store became ready after 30.1 s of 30. The first guess, that the tester's own check hung until the limit, was wrong. After a silent power loss a peer's streams stayed
half open for about 30 s, probably until etcd's TCP keepalive. `42088f22` ends such connections 2 s after the node's return. No run here has that commit.

## Not explained

The folders of these runs were not kept, and none was repeated.

| Plan | Verdict | Earlier, on the same seed |
| --- | --- | --- |
| `zookeeper-session` | `store-failure`: n2 was not serving for 30 s after a partition, a kill of n3, resets and a delay, and answered no final read | Passed at `2f734e8a` |
| `etcd-lock` | `invalid`: no lock was granted again after its lease expired, with 44 faults | The baseline passed, with 33 faults |
| `kafka-transactions` | One fractured transaction, after 52 s. Kafka has a known bug in transaction markers | The baseline passed |

## Blind bugs

Both builds ran in turn, 32 tries at once, with the baseline's `score` and stores. Each round was stopped after 235 s, which cut 7 of the baseline's 86 tries and 5 of the later build's.

| Caught within 120 s | `8b7b9b7c` | Later |
| --- | ---: | ---: |
| Set `r` | 39 of 48 | 37 of 47 |
| Set `p` | 20 of 31 | 20 of 34 |
| The 78 tries that both finished | 59 | 56 |
| … by this build alone | 6 | 3 |
| … sooner, of the 53 that both caught | 31 | At most 22 |
| Invalid tries | 2 | 1 |

Sign tests give p = 0.51 for the catches and about 0.27 for the times. Both lean towards the baseline, and neither is beyond chance. The six were not examined one by one.

## Earlier comparisons

The same seeds were run with release builds of `e8b81e1e` and of `2838b1a8`, which has 157 [fixes](bugs/README.md). About eight runs at a time kept 8 cores 90% busy.
A seed does not fix a run's timing, so one try can catch a bug that a repeat misses.

| Test | Seeds | `e8b81e1e` | `2838b1a8` |
| --- | --- | ---: | ---: |
| Plans of `scripts/stores`, and `zookeeper-snapshot-overwritten.toml`, with their documented verdict | 101 | | 29 of 29 |
| `bench/false-alarms`: passes, under 6,375 confirmed faults | 101 to 130 | | 30 of 30 |
| `examples/refstore*.toml`: passes | 101 | | 13 of 13 |
| The blind test's correct stores: passes | 101 | | 5 of 5 |
| Seeded bugs caught, with the plans of `selftest` | 101 | 52 of 53 | 50 of 53 |
| … `even-quorum` | 101 to 108 | 7 of 8 | 6 of 8 |
| … `snapshot-in-two-files` | 101 to 109 | 3 of 9 | 2 of 9 |
| Blind bugs caught within 120 s | 101 | 42 of 59 | 36 of 59 |
| … set `p` | 101 | 10 of 19 | 11 of 19 |
| … set `r`, its first 12 bugs | 101 | 10 of 12 | 7 of 12 |
| … set `s` | 101 | 13 of 16 | 9 of 16 |
| … set `t` | 101 | 9 of 12 | 9 of 12 |
| … again, the six that `2838b1a8` passed and `e8b81e1e` caught in time | 102, 103 | 5 of 12 | 3 of 12 |

**The later build caught fewer blind bugs, and these tries are too few to say whether that is chance.** Eight bugs were caught only by the earlier build and two only by the later one,
for which a sign test gives p = 0.11. With catches after the time limit the totals are 46 and 41.

The later build's misses of seeded bugs were the two above and `ack-before-fsync`, which both builds reported as `store-failure`. The median time to a witness was 3.4 s before and 3.8 s after.

### After the remaining fixes

Commit `cbde3779` was measured in the same way, but on a machine that other work had slowed by about half, so the cores were at times saturated.

| Test of `cbde3779` | Seeds | Result |
| --- | --- | --- |
| Plans of `scripts/stores` with their documented verdict | 102 | **26 of 28.** `etcd.toml` got [a false store failure](bugs/D-171-slow-store-blamed-for-one-key.md), and `etcd-read-index.toml` missed its stale read. Both had their verdict on seed 103 |
| Seven of those plans with the three clock faults added | 102 | 6 passes. Patroni lost writes, and a standby failed before any clock fault |
| Three of them on `ext4` | 102 | 2 passes. **`etcd-lock.toml` got the same false store failure** |
| Seven other plans of real stores | 102 | 3 passes, 3 failures of ZooKeeper or NATS, and 1 invalid run for lack of CPU |
| `examples/refstore*.toml` | 102 | 13 passes of 13 |
| `bench/false-alarms` | 201 to 208 | 8 passes of 8, under 1,471 confirmed faults |

Seventeen blind bugs, drawn at random from sets `r` and `s`, were each tried with both builds on seed 201. The times and rates cover the same 13 minutes of load for each build.

| | `e8b81e1e` | `cbde3779` |
| --- | ---: | ---: |
| Caught within 120 s | 12 | 13 |
| … by this build alone | 1 | 2 |
| Median time, for the 11 that both caught | 15 s | 30 s |
| Episodes a minute | 16.4 | 15.7 |
| Faults a minute | 69.9 | 69.5 |
| Share of the time spent waiting for readiness | 13% | 7% |
| … and in recovery windows | 17% | 19% |
| Median recovery window | 0.52 s | 0.59 s |

The gap on seed 101 did not recur, and the later build injects as many faults. It was slower on 7 of the 11 bugs (sign test, p = 0.55). These tries are too few to rule out a small loss.
A lost message now [takes longer to report](bugs/C-8-queue-blamed.md): `queue-loses` took 84 s, against 14 s.
`nightly.toml`, cut to 60 s, is too large for 8 cores: the later build left 45% of its load unsent, and the run was invalid.

## The miss of `zookeeper-session`

It came again in one of four more runs on seed 1, and that run's logs put the fault in ZooKeeper. n2 had accepted epoch 14, and the other two had settled on a leader of epoch 13.
n2 logged "Leaders epoch, 13 is less than accepted epoch, 14" and tried again for as long as the run lasted, and no new election began. So `store-failure` is right for that run.
The first miss kept no logs, and is only presumed to be the same.
