# Figures of earlier designs

The results pages had grown to 9,500 words, and mixed figures of the present design with those of designs that it replaced. A reader could not tell which was which.
Measuring all of them again needs days and 80 machines, and deleting them would lose the baselines of other entries. So [the benchmarks](../docs/results/benchmarks.md) keep what was measured on the present design,
and the pages as they stood at `9fe3cfe2` follow here. "Now" means the time of each measurement.

## Superseded comparisons

The benchmarks give only the latest figure of each kind. These are the earlier halves of their comparisons. `8b7b9b7c` ran in turn with the build that became `5347624e`.

| Measure | `8b7b9b7c` | Later |
| --- | --- | --- |
| Real tries that caught a bug of `t`, of 24 | 15, with two cut off | 17, with one cut off |
| Of `u`, of 16 | 4, of 12 armed | 7, of 12 armed |
| Of `k`, of 16 | 5, of 7 armed | 7, of 10 armed |
| Cores for three nodes at 2,000 op/s | 1.19, 0.97, 1.09 | 0.74, 0.70, 0.75 |
| Seconds before the load | 1.06, 1.05, 1.08 | 0.52, 0.77, 0.51 |
| Seconds after it | 1.42, 1.39, 1.58 | 0.40, 0.38, 0.41 |
| Million op/s checked on one core | 1.65, 1.59, 1.65 | 1.74, 1.62, 1.71 |
| On eight | 4.5, 4.2, 4.0 | 6.2, 5.0, 6.1 |
| Op/s through a Python adapter with threads, of 3,000 offered | 1,597 to 1,729 | 3,000 |

Two pairs do not establish a gain on the blind sets, though the three below agree.

Simulated hunts of 120 CPU-seconds can't be compared between these commits. The first had up to 26 tries at once on 32 logical cores, and the second up to 49.

| Set | Commit | Caught, of 48 | In each third | Provoked and not seen | Never provoked |
| --- | --- | ---: | --- | ---: | ---: |
| `k` | `82336646` | 34 | 13, 9, 12 | 5 | 9 |
| | `f445731a` | 25 | 8, 7, 10 | 5 | 18 |
| `u` | `82336646` | 37 | 14, 12, 11 | 9 | 2 |
| | `f445731a` | 40 | 14, 11, 15 | 5 | 3 |

On three nodes `f445731a` caught 192 of 213.

Two estimates of a night's verdict were too low. We expected 275 s for registers, from 57,000 final reads a second, and 200 s for FIFO queues, from a drain at 40,000 op/s. Runs of 20 minutes then showed that both are slower.

The campaign of correct stores had passed 37 simulated runs of 37, with 5,813 faults, on `72ff32eb`.

## The unread sets, pair by pair

Each cell has the catches of each pair, which alternated with `8b7b9b7c`.

| Set, tries a seed | `8b7b9b7c` | `009b90a2` | `8b7b9b7c`, seeds 320 and 321 | `1393c030` |
| --- | --- | --- | --- | --- |
| `t`, 12 | 15, 14, 12 of 24 | 17, 15, 16 of 24 | 8, 7 | 9, 8 |
| `u`, 8 | 5, 8, 5 of 16; 39 armed | 6, 10, 7 of 16; 41 armed | 2, 2; 12 armed | 5, 2; 12 armed |
| `k`, 8 | 3, 2, 3; 13 armed | 5, 4, 2; 14 armed | 3, 2; 7 armed | 4, 3; 10 armed |

The first scoring had two seeds a pair for `t` and `u`, and overloaded the machine: the load average was 52 to 70, against 35 for the baseline.
The second left 31 to 54% of it idle, but the host stole 13% of the CPU during the baseline's second seed, and 4% during the other's. Time ran out before a third pair.

`bench/adapters/run` gives `8b7b9b7c` 54,000 to 59,000 op/s a core for Go. We take that for the driver's CPU alone, and left it out of the benchmarks.

## Benchmarks

Each section gives the latest figure, the command that produces it, and the baseline or target that it is compared with. Figures are from
release builds on an idle 32-core x86-64 VM unless the section says otherwise.

**Only [Unseen bugs](#unseen-bugs), [False alarms](#false-alarms), [The whole command](#the-whole-command), [Before and after the fixes](#before-and-after-the-fixes), [The tester's CPU](#the-testers-cpu) and [What the bug fixes cost](#what-the-bug-fixes-cost) have figures from after commit `e8b81e1e`.** The rest predate the fixes of [Faultline's own bugs](bugs/README.md),
and "now" in a table means the time of that measurement.

Several sections use the *nightly plan*, [`examples/nightly.toml`](../examples/nightly.toml). It is the size that Faultline is designed for: 15 store nodes,
2,000 clients and 40,000 operations a second on 5 million keys, which is 864 million operations in six hours.

### Unseen bugs

```console
$ bench/blind/score --sets s,t,u --duration 60s --first-seed 81 --seeds 3 --stop
$ bench/blind/score --sets k,h --first-seed 81 --seeds 3 --stop
```

[The blind test](../bench/blind/README.md) has bugs that are modelled on published ones. A try is one run with `kinds = "all"` and no script. The two builds ran alternately, with the same seeds.
**The goals of 90% on three nodes and 75% on nine are missed.** Only `t`, `u` and `k` are blind: an earlier search's author read `s`, and `h` guided the present one.

| Set | Limit | Tries | Caught by `8b7b9b7c` | Caught now |
| --- | ---: | ---: | ---: | ---: |
| `t`: Raft and primary/backup | 60 s | 36 | 21 | 22 |
| `u`: queue | 60 s | 24 | 7 | 10, of 19 armed |
| `k`: sharded, nine nodes | 120 s | 24 | 8 | 9, of 13 armed |
| `s`: Raft | 60 s | 48 | 26 | 35 |
| `h`: sharded, nine nodes | 120 s | 24 | 10 | 12, of 15 armed |

Over all sets, 19 bugs were caught more often and 10 less often (sign test, p = 0.14), so a gain is not established. The baseline made 10 more catches just after the limit, and the later build 1.
[Hunts with several jobs](search.md#the-scores-of-the-search-by-patterns) were measured only with an earlier search.

### Published bugs

`bench/releases` hunts ten published bugs of etcd and NATS with plans that have no script. Seven were found on at least four seeds of five: see [the table](../docs/results/published-bugs.md).

### Seeded bugs

```console
$ faultline selftest --seeds 20 --first-seed 21 --jobs 6
```

**Of 33 bugs, 28 were caught on at least 19 seeds of 20, and 22 of those with a median under 15 s.** The target was all 33. [The plans](../docs/results/selftest.md) have no scripts, and are
not told which bug is on. With no bug they passed 140 runs of 140. Times are from the first operation to the first confirmed witness, with a development build on 8 cores.
The bugs of the [group models](../docs/reference/workloads.md) were added later, and are not in this table.

| Bug | Caught | Median | Worst |
| --- | ---: | ---: | ---: |
| `follower-reads` | 20/20 | 0.3 s | 1.6 s |
| `dropped-write` | 20/20 | 0.6 s | 5.1 s |
| `split-swap` | 20/20 | 0.7 s | 3.9 s |
| `wrong-key` | 20/20 | 0.9 s | 1.6 s |
| `corrupt-value` | 20/20 | 1.1 s | 2.6 s |
| `deleted-value-returns` | 20/20 | 1.1 s | 1.8 s |
| `ack-before-majority` | 20/20 | 1.4 s | 2.6 s |
| `deposed-leader-reads` | 20/20 | 1.4 s | 21.1 s |
| `late-invalidation` | 20/20 | 1.4 s | 26.3 s |
| `retry-applied-twice` | 20/20 | 1.6 s | 3.8 s |
| `queue-duplicates` | 20/20 | 1.6 s | 3.2 s |
| `queue-reorders` | 20/20 | 1.8 s | 3.4 s |
| `rejoin-skips-entries` | 20/20 | 2.8 s | 9.1 s |
| `replay-skips-log` | 20/20 | 3.8 s | 6.1 s |
| `torn-tail-accepted` | 20/20 | 4.0 s | 17.7 s |
| `lease-ignores-pause` | 20/20 | 6.8 s | 69.1 s |
| `resent-as-new` | 20/20 | 7.2 s | 21.2 s |
| `lease-counts-ticks` | 20/20 | 8.9 s | 47.9 s |
| `monotonic-clock-ordering` | 20/20 | 8.9 s | 23.4 s |
| `snapshot-misses-writes` | 20/20 | 13.5 s | 20.2 s |
| `queue-loses` | 20/20 | 14.7 s | 43.5 s |
| `rename-before-sync` | 20/20 | 17.1 s | 25.4 s |
| `file-synced-for-directory` | 20/20 | 17.2 s | 28.2 s |
| `rename-not-synced` | 20/20 | 17.9 s | 39.9 s |
| `wall-clock-ordering` | 20/20 | 20.6 s | 94.8 s |
| `ack-before-fsync` | 19/20 | 10.8 s | missed |
| `term-not-persisted` | 19/20 | 27.6 s | missed |
| `wall-clock-lease` | 19/20 | 51.6 s | missed |
| `amnesiac-votes` | 18/20 | 68.6 s | missed |
| `full-disk-drops-writes` | 16/20 | 79.9 s | missed |
| `disk-error-denies-write` | 15/20 | 18.8 s | missed |
| `even-quorum` | 14/20 | 38.1 s | missed |
| `snapshot-in-two-files` | 8/20 | missed | missed |

#### Shrinking

`bench/shrink --jobs 7` shrank a two-minute run of each of ten bugs, on 8 cores. The median result had 1.5 steps, and failed in 20 of 20 fresh runs.

| Bug | Steps before | After | Fresh runs that failed | Seconds |
| --- | ---: | ---: | ---: | ---: |
| `deposed-leader-reads` | 299 | 1 | 20 of 20 | 35 |
| `wall-clock-ordering` | 247 | 1 | 20 of 20 | 73 |
| `replay-skips-log` | 271 | 1 | 20 of 20 | 80 |
| `lease-ignores-pause` | 249 | 1 | 20 of 20 | 116 |
| `torn-tail-accepted` | 270 | 1 | 20 of 20 | 166 |
| `wall-clock-lease` | 258 | 2 | 20 of 20 | 111 |
| `amnesiac-votes` | 243 | 2 | 19 of 20 | 204 |
| `ack-before-fsync` | 71 | 2 | 8 of 20 | 317 |
| `term-not-persisted` | 231 | 3 | 20 of 20 | 242 |
| `snapshot-in-two-files` | 248 | 8 | 3 of 3 | 249 |

A run of [Garage](causes.md) went from 18 steps to 1 in 16 s on 3 cores, and then failed in 3 of 3 fresh runs.

### False alarms

```console
$ bench/false-alarms --runs 126 --first-seed 7042 --duration 50s
$ bench/blind/score --sets none --first-seed 72 --seeds 6 --duration 60s
$ bench/sick-hosts --runs 100 --jobs 5
```

**174 runs of correct stores gave 174 passes:** 126 of the reference store, with each model's plan in turn and each confirmed by `faultline-verify`, and 48 of the four blind stores.
They used a release build, 23 at a time on 32 cores.

`bench/sick-hosts` runs the correct store while its hosts' disks fill up or fail with `EIO`, or their memory runs out. **None of 100 runs blamed the store:** 54 passed, 2 were incomplete,
and 44 were invalid and named the machine and the cause. All 33 that ran out of memory passed. It used a development build on 8 cores.

### Before and after the fixes

The baseline is `8b7b9b7c`, the last commit that judged recovery and blame live. [The journal](one-judge.md) has the methods, every run, and the comparisons of earlier fixes.

| Command | Baseline | Now |
| --- | ---: | ---: |
| `bench/false-alarms --runs 60 --first-seed 301 --jobs 15`: passes, under 10,843 confirmed faults | Not run | 60 of 60 |
| `bench/blind/score --sets none --first-seed 301 --seeds 2`: passes | Not run | 10 of 10 |
| `bench/blind/score --sets r,p --first-seed 302 --seeds 2 --jobs 32`: caught within 120 s | 59 of 78 | 56 of 78 |
| `scripts/stores --seeds 1 --jobs 10`: plans with their documented verdict | Not run in full | **26 of 29** |
| `bench/runs cost --seed 4201`: median op/s of the nightly plan, which passed | 40,035 | 40,055 |
| … µs of the tester's CPU for each operation, one run each | 93.2 | 93.1 |

Six blind tries were caught by the baseline alone and three by the later build alone (sign test, p = 0.51), so a small loss is not ruled out. Eight more pairs were cut short, and are left out.

**The three misses of `scripts/stores` are not explained.** `zookeeper-session.toml` got a store failure, since one server did not serve again. `etcd-lock.toml` was invalid, since no lock was granted again after
its lease had expired. `kafka-transactions.toml` had a fractured transaction, which may be [Kafka's skipped marker](../examples/findings.md#kafka-skips-a-transactions-marker).

### The checker

```console
$ JOBS=5 bench/checker/run path/to/etcd-histories
```

The baseline is [Porcupine](https://github.com/anishathalye/porcupine) 1.3.1, with state hashing on, 30 s and 8 GiB. It gets the keys one after another, with the same
skew-widened intervals, and the script checks that the two agree wherever Porcupine finishes.

These are CPU times on one core of a heavily loaded VM, where repeats varied by up to 1.7 times. Both leave out parsing. Faultline's time includes the verifier and
the minimal witness, and is the best of three runs. Porcupine's is of one run.

| History | Verdict | Porcupine | Faultline | Faster by |
| --- | --- | ---: | ---: | ---: |
| etcd | mixed | 653.5 ms | 10.71 ms | 61.0× |
| combined-legal | pass | out-of-memory | 5.18 ms |  |
| combined-stale | violation | out-of-memory | 15.30 ms |  |
| five-values | pass | 186.8 ms | 15.01 ms | 12.4× |
| five-values-pending | pass | timeout | 40.27 ms |  |
| keys-tiny | pass | 2118.5 ms | 78.09 ms | 27.1× |
| keys-uniform | pass | 957.0 ms | 66.09 ms | 14.5× |
| keys-zipf | pass | out-of-memory | 120.68 ms |  |
| keys-zipf-unknown | pass | out-of-memory | 146.13 ms |  |
| long-010k | pass | 30.8 ms | 1.14 ms | 26.9× |
| long-100k | pass | 1885.5 ms | 19.00 ms | 99.2× |
| long-1m | pass | out-of-memory | 264.37 ms |  |
| pending-010-legal | pass | 603.1 ms | 0.23 ms | 2599.7× |
| pending-010-stale | violation | 4751.2 ms | 0.44 ms | 10725.1× |
| pending-015-legal | pass | 33.4 ms | 0.26 ms | 129.0× |
| pending-015-stale | violation | 29303.9 ms | 0.62 ms | 47494.1× |
| pending-020-legal | pass | 5167.5 ms | 0.33 ms | 15517.9× |
| pending-020-stale | violation | timeout | 0.40 ms |  |
| pending-300-legal | pass | timeout | 0.23 ms |  |
| pending-300-stale | violation | timeout | 0.64 ms |  |
| skew-01ms-legal | pass | 40.7 ms | 1.52 ms | 26.9× |
| skew-01ms-stale | violation | 125.4 ms | 2.97 ms | 42.2× |
| skew-05ms-legal | pass | 1523.2 ms | 1.33 ms | 1146.2× |
| skew-05ms-stale | violation | 7647.8 ms | 3.39 ms | 2256.0× |
| skew-25ms-legal | pass | timeout | 2.56 ms |  |
| skew-25ms-stale | violation | timeout | 2.45 ms |  |

| Name | Is |
| --- | --- |
| `etcd` | The 102 Jepsen runs against etcd that Porcupine's own tests use, summed. Neither they nor their converter are in this repository, and without them the command leaves this row out |
| `keys-…` | A million operations: on 250,000 keys, on 10,000, and Zipfian on 100,000, the last also with 5% unknown outcomes |
| `long-…` | One key, 500 operations a second |
| `pending-N-…` | 2,000 operations, N of them writes with unknown outcomes, half of which take effect up to 2 s late |
| `skew-…` | 10,000 operations, each clock wrong by up to that much either way |
| `combined-…` | 30,000 operations, 3,000 late writes and ±50 ms |
| `five-values…` | 30,000 operations that write only five values, without and with 300 late writes |

Half of the operations are reads, 30% are writes, and 20% are `cas` operations that don't report the value they found.

#### One long key

```console
$ cargo run --release -p checker --example scaling
```

| CPU time for each operation, one run each | 10 thousand | 100 thousand | 1 million | 10 million |
| --- | ---: | ---: | ---: | ---: |
| register, a refused `cas` reports the value | 160 ns | 185 ns | 236 ns | 353 ns |
| register, it does not | 103 ns | 118 ns | 160 ns | 348 ns |
| register, 5% unknown, ±5 ms | 147 ns | 131 ns | 196 ns | 314 ns |
| register, and 5% deletes | 255 ns | 242 ns | 362 ns | 430 ns |
| FIFO queue, 5% unknown, ±5 ms | 191 ns | 229 ns | 385 ns | 679 ns |

**The cost of an operation grows 1.7 to 3.6 times over this range, where n log n predicts 1.75.** Most of the growth comes after 100 thousand operations, and the likely
causes are cache misses and page faults.

Deletes cost up to twice as much, because the checker searches around them. If one of those searches fails it searches the whole key, at five to ten times the cost and twice the
memory. Beyond about five million operations such a key can exceed the default `--key-memory`. [Keys with repeated values](../docs/design/checking.md#what-is-easy-and-what-is-hard) can be far slower.

#### Your own model

```console
$ JOBS=16 bench/checker/own-model
```

The register is written in Lua as [a team's own model](../docs/models/own.md), and in Go for Porcupine. The histories are those above, and with `--distinct` no two keys share a value, so few steps are memoized.
Faultline's time includes the verifier and the witness. These are CPU times on one core, as the median of three runs on an otherwise idle 32-core AMD EPYC. The target is twice Porcupine's speed.

| History | Verdict | Porcupine | Faultline | Faster by, least to most |
| --- | --- | ---: | ---: | ---: |
| five-values | pass | 248 ms | 24 ms | 9.9 to 37× |
| five-values-pending | pass | timeout | 24 ms | |
| keys-tiny | pass | 1,891 ms | 560 ms | 3.4 to 4.1× |
| keys-uniform | pass | 1,245 ms | 537 ms | 1.7 to 2.7× |
| keys-tiny --distinct | pass | 1,955 ms | 6,540 ms | 0.26 to 0.43× |
| keys-uniform --distinct | pass | 1,286 ms | 5,518 ms | 0.15 to 0.27× |
| long-010k | pass | 48 ms | 69 ms | 0.64 to 1.6× |
| long-100k | pass | 1,775 ms | 829 ms | 2.0 to 5.5× |
| pending-010-legal | pass | 725 ms | 16 ms | 46 to 74× |
| pending-010-stale | violation | 4,371 ms | 899 ms | 4.8 to 6.7× |
| pending-300-legal | pass | timeout | 50 ms | |
| pending-300-stale | violation | timeout | timeout | |
| skew-01ms-legal | pass | 65 ms | 82 ms | 0.78 to 1.9× |
| skew-01ms-stale | violation | 203 ms | 7,263 ms | 0.03 to 0.07× |
| skew-05ms-legal | pass | 1,972 ms | 129 ms | 14 to 38× |
| skew-05ms-stale | violation | 8,471 ms | 16,423 ms | 0.47 to 0.85× |

On the same machine, `faultline run bench/driver/own-model.toml` passed three times at 39,983 to 40,016 op/s, for 15 s with no faults, and had its verdict 1.3 s after the last operation. Every write has a new
value. Checking took 10.6 to 10.8 s of CPU, against 1.6 s for the built-in register under the same load.

#### Logs and transactions

```console
$ cargo run --release -p checker --example log_speed
$ bench/log-memory
$ bench/transactions
```

| On one core of a loaded VM | Measured | Target |
| --- | --- | --- |
| Log messages checked and verified a second, at 1, 4 and 100 messages a send, each returned five times | 0.6, 1.1 and 2.9 million | 2 million: **missed** for small batches |
| The checkers' memory over a live run of 116 million Kafka messages, in each tenth | 161 to 183 MiB | Flat: met |
| Transactions checked and verified a second, in memory: appends, and conditional writes | 1.57 and 1.70 million | 500,000: met |
| The same through the live checker, from a record of 1 million and of 100 million | 340,000 and 194,000 | **Missed** |
| Peak memory for those two records | 123 and 191 MiB | 2 GiB: met |

From a record, each transaction is also decoded, copied and counted. About a third of the profile is allocating and freeing the lists that reads return.

#### The whole command

```console
$ bench/checker/command path/to/etcd-histories
```

This times `faultline check` from start to exit, with parsing and the verifier. The rows of 20 million are medians of three runs. Each other is one run, and repeats varied by up to a half. The first five histories have a million operations each.

| History | Cores | Elapsed | CPU |
| --- | ---: | ---: | ---: |
| keys-uniform | 1 | 0.60 s | 0.60 s |
| keys-tiny | 1 | 0.85 s | 0.85 s |
| keys-zipf | 1 | 0.56 s | 0.56 s |
| keys-zipf-unknown | 1 | 0.58 s | 0.58 s |
| long-1m | 1 | 0.76 s | 0.76 s |
| 20 million, on 5 million keys | 1 | 10.9 s | 10.9 s |
| 20 million, on 5 million keys | 8 | 3.6 s | 19.5 s |
| 20 million, on 5 million keys | 32 | 3.0 s | 27.9 s |
| etcd, 102 processes in turn | 32 | 0.50 s | 0.50 s |

More than eight cores add little, since one thread reads the file. The goals of 4 million operations a second on one core and 20 million on eight are missed.

### Checking a record again

```console
$ cargo run --release -p analysis --example night -- DIR --operations 200000000 --stale 0,4000000 --threads 1,8
$ faultline check RUN --jobs 8
```

The targets are 3 million operations a second on one core, and 6 times that on 8. **Real records miss the first target,** because
[more of their operations overlap](checking-live.md#why-a-real-record-is-slower). Each figure is the median of three runs, except the 2.2.

| Record | Million op/s on one core | On eight | Ratio | Peak memory |
| --- | ---: | ---: | ---: | ---: |
| Synthetic, 60 million operations: the baseline, commit `00438b5` | 2.09 | 8.62 | 4.1 | 1,406 MiB |
| The same, now | 2.99 | 17.23 | 5.8 | 682 MiB |
| Synthetic, 200 million | 3.18 | 19.32 | 6.1 | 1,053 MiB |
| Real, 25 million | 2.8 | | | |
| Real, [1,084 million](#a-nights-volume), from tmpfs on a loaded VM | 2.2 | 16.5 | 7.6 | 1,269 MiB |

The synthetic record has the nightly plan's shape, with one stale read planted on the hottest key and one on a cold key. Every run found both, with witnesses of 3 operations.

### The tester's CPU

```console
$ bench/runs cost --duration 30s 'tester.record_ahead="60ms"'
$ bench/runs floor
$ bench/driver/steady bench/driver/fastest.toml
```

The targets for the nightly plan are 30 µs an operation, and 0.8 times what `redis-benchmark` spends on a request to the same store, not counting the disks' daemons. **Both are missed.**
The two commits ran alternately, three times, on 32 cores, and every run passed at 40,000 op/s. The later build's store had `--linger=4ms`, which the plan lacks. In one trial that saved about 9 µs of the disks' CPU.

| µs of CPU for each operation | `8b7b9b7c`, 7 drivers | Now, 3 drivers |
| --- | --- | --- |
| Drivers | 49.7, 47.9, 51.3 | 31.6, 29.9, 32.3 |
| Recorders | 8.3, 8.1, 8.9 | 5.6, 5.2, 5.7 |
| Node inits and disk daemons | 30.5, 30.0, 32.0 | 18.8, 15.0, 16.7 |
| All tester processes | 93.4, 90.7, 97.0 | **60.3, 54.0, 59.4** |
| Without the disks, over the 25.6 µs of one run of `redis-benchmark` on one node | 2.5, 2.4, 2.5 | **1.6, 1.5, 1.7** |

The plan as it stands passed one run of 60 s on 14 cores, at a median of 40,056 op/s, with 90 episodes and **82 µs** an operation.

Most of a driver's CPU is [the kernel's work for each packet](flat-operations.md#what-is-left). With no faults, [shared connections](../tests/refstore/README.md#tagged-requests) take the drivers from 34 µs to 23.
With them, `fastest.toml` passed three runs of 9 s at **399,403 to 399,590 op/s** of 400,000, store included and with no faults. The tester took 17 to 18 µs an operation, and the store 18.

#### Adapters

`bench/adapters/run` divides the operations by the CPU time of one driver and its adapter's program, against one node with no faults. These are the medians and ranges of three runs of 12 s on 8 cores.

| Library | Offered and reached, op/s | Op/s a core | Goal |
| --- | ---: | ---: | ---: |
| Python, threads | 3,000 | 4,100 (3,800 to 4,500) | 4,000 |
| Python, asyncio | 8,000 | 8,800 (7,300 to 9,100) | 10,000: missed |
| Go | 20,000 | 12,300 (10,800 to 12,800) | 25,000: missed |

#### What the bug fixes cost

The commits before and after most of [the fixes](bugs/README.md) ran alternately, three times, on 32 cores. Every run passed at 40,000 op/s.
The host took more CPU from the later commit's runs, so the differences in time are uncertain.

| | `e8b81e1e` | `20ea650a` |
| --- | --- | --- |
| µs of CPU for each operation, in all tester processes (`bench/runs cost --duration 45s`) | 93.8, 85.7, 97.1 | 104.0, 107.7, 96.5 |
| Their peak memory added up, in MiB | 558, 568, 551 | 611, 621, 619 |
| Million op/s in checking a synthetic record of 60 million on one core | 2.46, 2.40, 2.35 | 2.11, 2.53, 2.14 |

#### A store's throughput on the FUSE disk

```console
$ bench/disk-throughput --rounds 3
```

Three etcd 3.4.23 nodes with 64 writers **kept 96 to 97% of their ext4 throughput,** against a target of 80%.

| Disk | Latency added to a sync | op/s |
| --- | --- | --- |
| ext4 | None | 10,421, 10,676, 10,503 |
| FUSE | None | 10,095, 10,221, 10,057 |
| FUSE | 1 to 5 ms, the default | 3,585, 3,609, 3,610 |

### The record

All the recorders shared one machine and one disk, so these figures show no network. Each is from one run.

**Size.** An operation takes 14.5 bytes in each copy in a run of 30 s, against a target of 24. Values grow longer as a run goes on, and at the end of six hours an operation takes
[about 19 bytes](record-format.md#measured).

**Waiting for the record while a recorder fails,** at the slowest driver of the nightly plan. The targets are 50 ms at p99, and 1 s at most.

```console
$ bench/runs cost --duration 31s STOP tester.copies=2
$ bench/runs cost --duration 15s --var faults= KILL
```

| | Median wait | p99 | Longest | Recorders' CPU, µs/op |
| --- | ---: | ---: | ---: | ---: |
| Two copies, one frozen | 12.5 ms | 20.1 ms | 334 ms | 9.4 |
| Two copies, one killed | 14.4 ms | 19.5 ms | 58 ms | |
| The fastest two of three, one frozen | 12.1 ms | 16.5 ms | 60 ms | 12.0 |

[The journal](record-replication.md#nats-jetstream) compares this with NATS JetStream.

**Full payloads.** 100 writers sent **150 MB/s into 200 recorder processes for two minutes, with no gap,** while 11 recorders were killed. The recorders took 11 cores.
The longest wait was 170 ms, and **the p99 of 72 ms missed the target.**

```console
$ cargo run --release -p recorder --example load -- --seconds 120 --fault kill --every 10 \
    --recorders 200 --drivers 100 --payload 3750 --commit-ms 10
```

### A night's volume

```console
$ bench/fleet/host run KIT AGENT bench/fleet/night.toml
$ bench/fleet/trend BEGAN 3720 samples-*.jsonl
```

One run of 62 minutes, with the fault search, `kinds = "all"` and the FUSE disk. The store had 20 VMs of four cores and the tester 60 of one, each with its own disk.
Their traffic went through tunnels that use the VMs' cores, so most drivers' machines were saturated, and the rate varied from 218,000 to 248,000 op/s.

| | Measured | Target |
| --- | --- | --- |
| Verdict | **Pass:** 858,176,151 operations on 4,999,870 keys, with no gap and no unknown key | 864 million: **0.7% short** |
| Median rate | 226,476 op/s, of 272,000 offered | |
| Faults | 2,317 of 2,317 confirmed, of 18 kinds. They left 3,146,011 outcomes unknown | |
| From the last operation to the verdict | 2.2 s | 10 s |
| The tester's CPU, disk daemons included | 74 µs an operation | |
| The record | 18.1 bytes an operation in each of two copies, 31 GB in all | 24 bytes |
| Skew bound | 18.2 ms | |
| Growth of the tester's memory after the first tenth | 27%, and 15% after the second | Flat: **missed** |

| Resident MiB, summed over machines, in this tenth of the run | 1 | 2 | 4 | 6 | 8 | 10 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 6 checkers | 582 | 798 | 990 | 1,151 | 1,274 | 1,380 |
| 20 node inits and disk daemons | 790 | 1,084 | 1,240 | 1,338 | 1,382 | 1,383 |
| 46 drivers | 1,686 | 1,768 | 1,802 | 1,803 | 1,803 | 1,814 |
| 7 recorders | 221 | 239 | 252 | 258 | 260 | 262 |
| 81 agents, the controllers, the clocks and the nemesis | 2,509 | 2,520 | 2,526 | 2,531 | 2,536 | 2,538 |

Only the checkers were still growing at the end, by about 9 MiB each in every tenth. They [keep every write whose outcome is unknown](high-volume.md#what-grew).
The machines were stopped once the verdict was known, so this run's record was not archived or verified again.

An earlier run on one machine, with timed faults of five kinds and the record on tmpfs, passed with 1,084,252,546 operations.

#### Verifying it again

```console
$ cargo run --release -p analysis --example night -- DIR --threads 2 --out RUN
$ /usr/bin/time -v faultline-verify RUN
```

| For a synthetic record of 864 million operations in the nightly plan's shape | Measured | Target | At `eac54bf`, for a real run of 241 million |
| --- | --- | --- | --- |
| Certificates | 4.8 bytes an operation | 8 | 22 |
| Peak memory of `faultline-verify` | 555 MiB | 2 GiB | 4.1 GiB |
| Its time, on a loaded VM | 15 minutes | | |

### Separate machines

```console
$ faultline run examples/nightly.toml --fleet $AGENTS --duration 20m --var clock_offset=50ms [--var bug=BUG]
$ cargo run --release -p verdict --example stalls -- RUN_FOLDER
```

The nightly plan takes 15 one-core VMs for the store and 5 for the tester, **which has not been tried.** One run of 247 s had 10 for the tester, with seven drivers, the fault search and the FUSE disk:

| | Measured | Target |
| --- | --- | --- |
| Verdict, after the loss of a recorder's machine and a driver's | Pass, with 11.1 million operations | Pass |
| Faults | One in 1.5 s, which is 8 times as many as at `eac54bf` | 3 times |
| Median op/s | 36,448, and 36,958 before the losses | Within 1% of 40,000: **9% short** |

With few faults the median was 38,900. A request through the tunnels takes about 22 ms, and its start must first be recorded, which together occupy nearly all of the plan's 2,000 workers.
Ten drivers, an ext4 disk and commits every 5 ms each made no difference.

Each of the longer runs below had 18 VMs for the tester, with a round trip of about 2 ms, and predates the fault search and the FUSE disk.
Machines were failed from outside, by no command in this repository. No run had a gap or an unknown key, and no wait for the verdict that was measured exceeded 0.9 s.

| Bug | Minutes | Machines lost | Verdict | Median op/s | Skew bound |
| --- | --- | --- | --- | --- | --- |
| None | 20 | A tester machine about once a minute | Pass, with 100 of 100 faults confirmed | 39,353 | 21.8 ms |
| One dropped write | 20 | The same | Pass: [no client could see the loss](real-machines.md#a-lost-write-that-no-client-could-see) | 38,121 | 10.3 ms |
| One dropped write | 20 | The same, and a store machine | Violation: that write | 39,955 | 6.3 ms |
| `dropped-write:1/1000000` | 5 | | Violation: 3 keys, of 9 dropped writes | 39,881 | 2.4 ms |
| `deposed-leader-reads` | 5 | | Violation: 10,255 keys | 39,990 | 1.6 ms |
| None | 2.5 | A store machine, cut off for 30 s | Pass | 39,538 | |

In each violation the first witness was confirmed 0.6 to 0.9 s after its last operation, against a target of 10 s. Six runs at once held their rates within 1%.

| Machine lost in the first run | Times | Effect on the load |
| --- | --- | --- |
| A recorder's | 5 | The drivers that were writing to it stalled for 0.33 to 0.42 s |
| A driver's | 3 | An eighth of the load was missing for 3.3 to 5.2 s, and 695 outcomes in all were unknown |
| A controller's, clock's, checker's, the nemesis's, an etcd member's or the user's | 1 to 4 each | No driver stalled for over 0.26 s |

Those runs had eight drivers. These two had ten, lasted a minute, and each lost a recorder's machine for 25 s:

| | First run | Second run | Target |
| --- | ---: | ---: | --- |
| Median op/s | 39,568 | 39,533 | 40,000: **1% short** |
| Unknown outcomes during partitions | 5.1% | 6.1% | 5% |
| Pending writes on the hottest key | 388 | 200 | 300 |
| p99 wait for the record, at the slowest driver | 42 ms | 46 ms | 50 ms; eight drivers **missed** it, at 54 ms |
| Longest wait | 350 ms | 356 ms | 1 s |

**Thirty runs at once on a thousand separate machines have not been tried.** `bench/fleet/together` is the command for that.

### Each nightly plan for 20 minutes

Each nightly plan ran once for 20 minutes, with `--var workers` raised from the shipped 2,000 as the table says, on 25 one-core VMs. The three ran at once on one fleet, and each lost a tester's machine in its twelfth minute. **All three passed with no gap in the record. The queue plans held their rate within 1%, and the register plan was 4% short.**
Those VMs' network tunnel takes about 40% of a core, and their hosts took a further 17%. [The journal](where-the-time-goes.md) has the method, and where the time goes.

| | Registers | FIFO queues | At-least-once queues |
| --- | --- | --- | --- |
| Workers; drivers | 4,000; 4 | 4,000; 6 | 8,000; 4 |
| Mean op/s, of 40,000 | 38,437: **missed** | 39,946 | 39,764 |
| Faults | 1,296 | 1,982 | 1,868 |
| Timed out or otherwise unknown, in partitions; with no fault | 5.7%; 2.7% | 8.1%; 3.2% | 12.3%; 6.8% |
| The lost machine had | A driver | A recorder, a clock and the standby controller | The nemesis, a clock and the standby controller |
| Seconds from the load's end to the verdict | 208 | 210 | 129 |
| Keys or queues | 2,856,828 | 223,802 | 30,006 |
| The tester's µs an operation, during the load | 83 | 109 | 95 |
| Peak MiB of a checker; controller; recorder | 263; 151; 41 | 230; 164; 183 | 412; 152; 42 |
| ... of a driver; nemesis; agent | 58; 72; 57 | 51; 63; 58 | 95; 73; 54 |

**As shipped, the plans miss their rate on such machines.** With 2,000 workers they made only 32,100, 34,700 and 21,600 op/s, in short runs, since the store took 37 to 45 ms at the median. On one large machine 2,000 workers hold the register plan's rate.

No run there was longer. By extrapolation, a night's 5 million registers would take 6 minutes to read, against a goal of 5. A night may use nine times as many FIFO queues, so that plan is likely to miss the goal too.

### Faster clocks

`bench/speed --sets refstore q --speeds 1 4 8 --seeds 2 --seconds 42 --budget 215` gives each try two cores. A lead counts as a catch, so its replay is not timed.
The etcd row is one 30 s run at each speed, with `--sets etcd`.

| Caught; episodes a minute | Speed 1 | 4 | 8 |
| --- | --- | --- | --- |
| The reference store, 47 tries | 39; 24 | 45; 36 | 43; 39 |
| Set q, 15 tries | 7; 22 | 7; 31 | 8; 36 |
| etcd, episodes only | 9 | 28 | 35 |

### Large stores

`bench/large-stores` plans partitions of 100 ms, with three nodes that serve and the rest idle. Each size ran once, for 10 s, and passed.

| Nodes | 15 | 250 | 500 | 1,000 |
| --- | --- | --- | --- | --- |
| Median and longest partition, ms | 101; 102 | 123; 232 | 267; 562 | 514; 1,100 |
| Faults a minute | 198 | 134 | 82 | 41 |
| Memory, GiB | 0.1 | 1.4 | 2.6 | 5.2 |

### A night's incidents

`bench/fleet/long` kills parts of a run on one machine, and `bench/fleet/simulated-nights` runs the control plane's simulation.
Each figure below is from one run of the development build on three shared cores.

| The nightly plan with 15 nodes at 1,000 op/s | Minute 4 | Minute 33 |
| --- | --- | --- |
| A killed checker is back | 2.8 s | 0.5 s |
| A killed nemesis is back | 1.8 s | 1.2 s |

That run's 2,292 episodes are 11.8 MB of JSON and 1.9 MB packed, which extrapolates to 20 MB of etcd a night. Between the first and the seventh eighth of the run, the
checker grew from 102 to 160 MB and the nemesis from 53 to 64 MB. Its final reads took 87 s, at 11,268 op/s. It ended `invalid`: the script killed two of a shard's
three nodes, their disks counted as lost, and two survivors did not answer the final reads.

The 17 example plans that were tried, which cover every model, passed after a checker and a node's init were killed.

In 200 simulated nights of ten minutes, each with a whole night's incidents (5.4 on average), all 150 correct stores passed and all 50 crashes were blamed on the
store. A fresh cluster was needed in 49 nights. **No night of six hours has been run or simulated with incidents.**

### A thousand agents

```console
$ bench/fleet/scale
```

A thousand agents and three etcd members shared one VM, and each run claimed seven agents. The agents joined in 8.2 s, and each had 1.6 MiB of private memory.
All 60 runs passed and none lost a tester process. Twenty times the operations put no more load on etcd.

| | Op/s in all | Requests to etcd a second | etcd, cores | All agents, cores |
| --- | --- | --- | --- | --- |
| Idle | | 677 | 3.2 | 0.7 |
| 30 runs at once, 20 op/s each | 600 | 2,319 | 4.7 | 1.4 |
| 30 runs at once, 400 op/s each | 11,963 | 2,038 | 3.4 | 1.5 |

### Incidents

`bench/fleet/incident` stops processes of a fleet of 15 agents on one machine, during two 30 s runs of the reference store under faults: one correct, and one with `dropped-write`.
Each row ran once, with a development build on three overloaded cores.

| Stopped | Correct store | Seeded bug | The incident lasted |
| --- | --- | --- | ---: |
| Every role, agent and command, for 60 s | Pass | Violation | 62 s |
| All of etcd, for 600 s | Pass | Violation | 632 s |

### Hunts on a fleet

All of these ran on one machine. None has run on separate machines yet, and `python3 bench/fleet/hunts blind`, which needs 50, has not run at all.

`python3 bench/fleet/hunts losses` hunts for 330 s on 9 agents, with a development build on three cores. Meanwhile it kills, freezes and cuts off the coordinator, agents and etcd, ten times in all, and a run takes seven of the machines.

| Store | Verdict | Runs completed | Lost | Preempted | Machines given up in |
| --- | --- | ---: | ---: | ---: | ---: |
| Correct | Pass | 90 | 3 | 7 | 1.5 s |
| With `--bug wrong-key:1/2000 --seed 2` | Violation, verified | 95 | 6 | 7 | 1.3 s |

`python3 bench/fleet/hunts scaling 1 28 --seconds 90` gives each agent one of 32 cores. In one run of a release build, one agent made 1,235 episodes an hour and 28 made 17,396, which is only 14 times as many.
No run was lost or starved. The virtual machine's host withheld CPU meanwhile, and how much of the shortfall that explains is unknown.

`python3 bench/fleet/hunts etcd --machines 100 --clusters 15 --runs 3 --seconds 50` ran once, with a development build on three cores. All 100 agents had a hunter, and 15 of them made short runs. With 1,000 agents it has not been completed.

| | Requests to etcd a second | kB a second | etcd, cores |
| --- | ---: | ---: | ---: |
| Idle | 114 | 49 | 0.3 |
| 3 runs | 388 | 237 | 0.6 |
| The hunt's worst 10 s | 166 | 272 | 0.2 |

### Sick machines

`bench/fleet/sick` has teams submit runs of seven machines, half of them with a seeded bug, while machines fail their health checks or are upgraded.
Here 30 teams submitted 60 one-minute runs to 76 one-core VMs. Each scenario ran once, with a development build. No healthy machine was taken out of service.

| Scenario | Correct verdicts | Also |
| --- | ---: | --- |
| `sick-from-start`: a full disk, a read-only disk, 15% packet loss, a blocked port, another build, no `mkfs.ext4` | 60 of 60 | `fleet status` named all six. Each was used again 24 to 94 s after its repair |
| `turning-sick`: a full disk, packet loss or a blocked port, every 15 s | 59 of 60 | The other run was invalid, and named the machine. All 15 machines were named within 1 to 12 s, and 21 tester processes were moved |
| `upgrade`: every agent, over four minutes | 60 of 60 | **It took 34 minutes,** against 8 for the two above, because over 20 runs of the old build queued for the last seven old machines |
| `broken-plans`: 100 of them | 60 of 60 | Each broken plan failed after one set-up. It overlapped `upgrade`, so the script's check that all machines have one build failed |

## Published bugs

Ten published bugs of etcd and NATS, hunted with [`etcd-hunt.toml`](../examples/etcd-hunt.toml) and [`nats-hunt.toml`](../examples/nats-hunt.toml).
Neither plan has a script, and a hunt is told only the server's name. **Seven bugs were found on at least four seeds of five, against a target of eight.**
An eighth was found on three seeds, and two were never found. No release with a fix was accused of the bug that it fixes.

```console
$ scripts/install-releases
$ bench/releases --jobs 7 --stop-early
```

Each hunt had five minutes on its own 8-core VM, with a release build and seven runs at once. The VMs differed in speed by up to about two times, and their cores were saturated.
The hunts ran before commit `e8b81e1e`, and have not been repeated since [the fixes](#before-and-after-the-fixes).

| Published bug | Release | Hunts that found it | Median | Matching runs | Matching runs with the fix |
| --- | --- | ---: | ---: | ---: | --- |
| etcd 13766: members diverge after a kill | etcd-v3.5.2 | 5 of 5 | 35 s | 8 of 77 | 0 of 59, etcd-v3.5.4 |
| etcd 14370: one member acknowledges before its sync | etcd-v3.5.4 | 5 of 5 | 55 s | 6 of 59 | 0 of 40, etcd-v3.5.5 |
| etcd 14685: a kill during defragmentation | etcd-v3.5.5 | 5 of 5 | 23 s | 8 of 40 | 0 of 30, etcd-v3.5.8 |
| etcd 20418: a stale linearizable read | etcd-v3.6.8 | 0 of 5 |  | 0 of 132 | 0 of 22, etcd-v3.6.9 |
| NATS 6888: kills lose a stream | nats-server-2.10.20 | 5 of 5 | 94 s | 5 of 49 | 0 of 44, nats-server-2.10.23 |
| NATS 7549: bit flips on a minority | nats-server-2.12.1 | 0 of 5 |  | 0 of 78 | no fix |
| NATS 7567: one power loss and pauses | nats-server-2.15.3 | 3 of 5 | 266 s | 5 of 72 | no fix |
| NATS: a deposed leader answers key-value reads | nats-server-2.15.3 | 4 of 5 | 8 s | 5 of 72 | no fix |
| etcd 15220: a progress notice overtakes events | etcd-v3.5.7 | 5 of 5 | 2 s | 11 of 14 | 0 of 30, etcd-v3.5.8 |
| etcd 18089: a watch drops a delete | etcd-v3.5.15 | 4 of 5 | 87 s | 4 of 70 | 0 of 30, etcd-v3.5.16 |

The median is of the hunts that found the bug, from the start of the hunt to the violation. A hunt stopped once it had found its release's bugs.
The four releases that are listed only as fixes had fewer hunts than the command makes: two for NATS 2.10.23, and one for each of etcd 3.5.8, 3.5.16 and 3.6.9.

### What counts as a find

A hunt reports a signature such as `log/lost-write`, and most of these releases have several bugs. So `bench/releases` matches each run by its witness and the faults around it. A match is evidence of a bug, and no proof.

| Bug | A run matches if | What we saw in the witnesses that we read |
| --- | --- | --- |
| 13766 | Members disagree on a revision within 10 s of a crash, and no defragmentation began in that time | The revisions differ by exactly one, as when one entry is skipped |
| 14370 | A cluster of one member loses an acknowledged write | The write is lost at a crash. In one run every sync had been failing |
| 14685 | As 13766, but a defragmentation did begin | The revisions differ by 3 to 33, as when a batch of entries is applied twice |
| 20418 | Most of the run's anomalies are stale reads | |
| 6888 | Messages are lost, the server says that the stream does not exist, and no disk was damaged, failing or full | Nearly every message is lost. Of four runs, three had a power loss, with `sync_interval: always`, and one had only kills and a crash point |
| 7549 | A stream loses messages after bits were flipped in its own message file | |
| 7567 | With the default sync interval, messages are lost, and the only damage was power loss on one node | Two messages get one offset, or messages are never delivered. Partitions and kills took the place of some of the pauses |
| Deposed leader | Most of the run's anomalies are stale reads, and no disk was damaged | The reads come 4 to 6 s into a partition |
| 15220 | A progress notice covers a put that was not delivered | |
| 18089 | A watch from a revision lacks a delete of that revision | |

The plans and the search were improved while these bugs were known, so the table is no measure of unknown bugs. [The blind test](#unseen-bugs) is, and [the journal](published-bugs.md) lists the changes.
The five seeds had not been used before. The watch workload has since changed how far it compacts, and one run with that change still found 18089.

### The misses

- **etcd 20418** needs two messages to be held up across an election and delivered in one order, while a read waits on a paused leader. [A script](../examples/etcd-read-index.toml) of six steps finds it. No pattern of the search draws anything close.
- **NATS 7549** needs a flip in a stream's message file, which 11 of 52 flips hit. None of the 11 led to a match. We think that a node repairs the stream from its Raft log until that log is compacted,
  and that a run of 60 s seldom gets that far. We did not confirm that.
- **NATS 7567** needs a run that has drawn the default sync interval and a disk that may be damaged, which is one run in three, and then a power loss on the one node that two quorums share. An election takes 5 to 9 s, so a hunt has
  only about 15 runs of three episodes. The hunts of 2.12.1, which has the bug too, matched it on 1 seed of 5.
- **One seed missed 18089,** since another bug, a stale progress notice, ended 11 of its 13 watch runs within about 8 s. One seed missed the deposed leader: its only stale reads came after a truncation, and so were not counted.

### Other failures

The fixed releases are not free of bugs, and most of their other failures have not been traced.

| Release | Failure |
| --- | --- |
| etcd 3.5.2 to 3.5.16 | Progress notices from before a watch's start, which matches issue 20221, in nearly every watch run |
| etcd 3.5.5, 3.5.15 | A member exits at every start, in 4 runs of 110. [Two such bugs](../docs/results/findings.md) have been traced |
| NATS 2.10.20, 2.10.23 | Lost messages in many log runs. On 2.10.20 a repeated send is acknowledged with the sequence number 0 |
| NATS 2.12.1 | The server deadlocks in a batched direct get, and never recovers. The goroutines' stacks match [pull request 7458](https://github.com/nats-io/nats-server/pull/7458), which fixed it |
| NATS 2.12.1 | Every stream is lost after full disks and a kill |
| NATS 2.15.3 | In one run the stream no longer existed after read errors on every node. In another, two replicas held different messages at one offset after a bit flip in a Raft log |

## Tested stores

Each plan below is in `examples/`, and runs an unmodified server. [Bugs found in real stores](../docs/results/findings.md) explains the failures that are not documented behaviour.
A pass means only that these faults found nothing in under two minutes.

| Plan | Store | Faults | Verdict | Seeds |
| --- | --- | --- | --- | --- |
| `etcd.toml` | etcd 3.4.23 | Two-way partitions, kills, pauses, clock jumps, power loss | Pass, with timed-out writes that land late | 5 of 5 |
| `etcd-serializable.toml` | etcd 3.4.23, serializable reads | One member cut off | Stale reads, as documented | 5 of 5 |
| `etcd-stale-reads.toml` | The same, [with stale reads allowed](../docs/models/weak-reads.md) | Every kind | Pass | 5 of 5 |
| `etcd-no-fsync.toml` | etcd 3.4.23, `--unsafe-no-fsync` | Power loss on all | Lost writes | 5 of 5 |
| `etcd-read-index.toml` | etcd 3.4.23, default settings | A script of one-way cuts and pauses | **[A stale linearizable read](../examples/findings.md#etcd-serves-a-stale-linearizable-read)** | 5 of 5 |
| `etcd-image.toml` | etcd 3.7.4, from a [container image](../docs/guides/images.md) | Clock jumps, strobes and rates; power loss, slow and failing disks; kills, partitions | Pass | 5 of 5, and once on six separate machines |
| `etcd-operator.toml` | etcd 3.7.4 | [Members added, removed and replaced](../docs/guides/clusters.md#operator-actions), restarts, compaction, defragmentation, snapshots and leader transfer, under partitions, kills, pauses and power loss | Pass | 5 of 5 |
| `etcd-lock.toml` | etcd 3.7.4, leases as [locks](../docs/models/lock.md) | Partitions, kills, pauses, clock jumps, power loss | Pass, unless **[etcd ends a lease early](../examples/findings.md#etcd-ends-leases-early)**. Fencing has always held | 5 of 5, and earlier 4 of 5 |
| `etcd-upgrade.toml` | etcd 3.6.9 to 3.7.4 | A rolling upgrade, under the same faults | Pass | 5 of 5 |
| `etcd-transactions.toml` | etcd 3.7.4, [transactions](../docs/models/transaction.md) | Partitions, kills, pauses, clock jumps, power loss | Pass as strictly serializable | 5 of 5 |
| `postgres-serializable.toml` | PostgreSQL 15, one node, serializable | Kills, pauses, power loss | Pass as serializable | 5 of 5 |
| `postgres-snapshot.toml` | The same at repeatable read | The same | Pass as snapshot isolated | 5 of 5 |
| `postgres-write-skew.toml` | The same, checked as serializable | The same | Write skew, as documented, within 1.2 s | 5 of 5 |
| `etcd-watch.toml` | etcd 3.7.4, [watches](../docs/models/watch.md) with compaction | Partitions, kills, pauses | Pass. [Older releases fail](watches.md#real-releases) | 5 of 5 |
| `galera.toml` | MariaDB 10.11 Galera, default reads | Partitions, kills, one node's packets delayed | Stale reads, as documented | 5 of 5 |
| `patroni-async.toml` | PostgreSQL 15 under Patroni 3.0.2, asynchronous | The primary cut off, kills | Lost writes, [and more](../examples/findings.md#patroni-has-two-primaries-under-short-timeouts) | 5 of 5 |
| `redis-sentinel.toml` | Redis 7.0.15 with Sentinel, `appendfsync always` | The primary cut off | Lost writes | 5 of 5 |
| `nats-power-loss.toml` | NATS 2.12.1 JetStream, default settings | Power loss on all | Lost messages, as Jepsen found | 5 of 5 |
| `nats-sync-always.toml` | The same, with `sync_interval: always` | The same | Pass | 5 of 5 |
| `rabbitmq-quorum.toml` | RabbitMQ 3.10.8 quorum queues | One node cut off, one killed | Pass as at-least-once, with the duplicates counted | 5 of 5 |
| `rabbitmq-4.toml` | RabbitMQ 4.2.5, one node | A disk slower than the timeout | Pass as at-least-once | 1 of 1, with a debug build |
| `zookeeper.toml` | ZooKeeper 3.8.0, plain reads | A follower cut off | Stale reads, as documented | 5 of 5 |
| `zookeeper-session.toml` | ZooKeeper 3.9.4, plain reads, [at the session level](../docs/models/weak-reads.md) | Partitions, kills, pauses, delay, packet loss, resets | Pass | 5 of 5 |

`scripts/stores` produced the table, with a development build. Every fault in those runs was confirmed. They predate the fixes, after which [26 of the 29 plans kept their verdicts](#before-and-after-the-fixes) on one seed.
[The journal](real-stores.md) explains how the plans were developed.

Two more plans have `kinds = "all"` and no script, and look for failures to recover that need a crash at one file operation. They last five minutes, so
`make stores` leaves them out.

| Plan | Looks for | Found |
| --- | --- | --- |
| `zookeeper-all.toml` | ZooKeeper 3.8.0 can't start after a crash between creating a log and writing its header | On 3 seeds of 5, after 47 to 244 s. A fourth ended early, at [a lost write](../examples/findings.md#zookeeper-loses-a-write-after-a-kill-and-a-power-loss) |
| `etcd-all.toml` | etcd 3.4.23 can't start after losing power while it installs a snapshot, under `own-name` | **Not found** in 12 runs, one of which ended at [another failure](../examples/findings.md#etcd-cant-start-after-one-failed-write) ([why](search.md#what-is-still-missed)) |

### One seed each

| Plan | Store | Passes with | Fails with |
| --- | --- | --- | --- |
| `mongodb.toml` | MongoDB 8.3.7 | Majority writes, linearizable reads | `w=1`, local reads; **[a clock set back](../examples/findings.md#mongodb-stalls-after-its-primarys-clock-is-set-back)** |
| `valkey-cluster.toml` | Valkey 9.1.0 | Slot moves, no replicas | Replicas; **[power loss](../examples/findings.md#a-valkey-node-forgets-its-cluster-after-a-power-loss)** |
| `garage.toml` | Garage 2.2.0 | Small objects | **[Larger ones](../examples/findings.md#garage-loses-an-object-when-an-overwrite-is-interrupted)** |
| `cassandra.toml` | Cassandra 5.0.9 | Paxos | `ONE` |
| `rabbitmq-quorum.toml` | RabbitMQ 4.2.5 | Three nodes | |
| `galera.toml` | Galera's transactions | `innodb_snapshot_isolation` | The default |
| `etcd-backup.toml` | etcd 3.4.23 | A read before the snapshot | A cut-off member's snapshot |

### Logs

These plans have drawn faults and no script. Kafka has three brokers and three controllers, whose failure detectors are cut to about a second.

| Plan | Store | Faults | Verdict | Seeds |
| --- | --- | --- | --- | --- |
| `kafka.toml` | Kafka 4.4.0, `acks=all`, two in-sync replicas of three | Partitions, kills, pauses | Pass | 5 of 5 |
| `kafka-groups.toml` | The same, with consumer groups | The same | Pass | 5 of 5 |
| `kafka-transactions.toml` | The same, with transactions | The same | Pass, unless **[Kafka skips a marker](../examples/findings.md#kafka-skips-a-transactions-marker)** | 4 of 5 pass |
| | Kafka 4.1.1 | The same | Pass | 2 of 2 |
| `kafka-power-loss.toml` | Kafka 4.4.0, default flushing | Power loss on all | Lost messages, as documented: 850 to 6,022 | 5 of 5 |
| | With `log.flush.interval.messages=1` | The same | Pass | 1 of 1 |
| `kafka-unclean.toml` | Kafka 4.4.0, two replicas, unclean leader election | Partitions, kills, pauses | Lost messages, as documented: 975 to 3,273 | 5 of 5 |
| `nats-log.toml` | NATS 2.15.3, `sync_interval: always` | Those, and power loss | Pass | 5 of 5 |

Brokers skipped a marker on 4 of `kafka-transactions.toml`'s 5 seeds. On seed 2 the final polls of one topic then never reached its end, so the run was `invalid`. An earlier run of seed 1 had an aborted read.
`scripts/stores` expects what a store documents, so it reports a miss when this bug or etcd's early expiry shows.

NATS served about 100 of the 300 op/s that its plan offers. Its adapter sends a batch one message at a time, and creates consumers to read a named replica.
