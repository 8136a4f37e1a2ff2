# The nightly plan on separate machines, alone and 24 at once

## The questions

One machine of 32 cores holds the nightly plan's 40,000 op/s. It can't answer these, since its processes share their cores, one kernel and one clock, and its packets cross no network.

1. Do five one-core machines hold 40,000 op/s for the tester, within 1% while no fault is in force? If not, what saturates, and how few do? This takes one run's 20 machines, a few spares and one for etcd.
2. Does a run pass when a store's machine is lost for good, and a spare is present?
3. With 30 such runs at once, while machines fail, does each get the right verdict, at its rate, and what do etcd and the archive take? This takes 600 machines, once.

Every figure is from a single run. The VMs' network is a tunnel that takes about 40% of a busy core, their hosts took up to 30% more from a driver's, and their speeds differ by up to two times.

## One run

Median op/s of 40,000 at `9fe3cfe2`, with three drivers, over 20 to 30 s with no faults unless stated.

| One-core tester machines | Variant | Store machines of one core | Of two |
| ---: | --- | ---: | ---: |
| 5 | A connection for each worker | 17,629, `invalid` | 21,494, `invalid` |
| 5 | Shared connections, as in all rows below | **39,797** | 39,735 |
| 4 | | 38,227 | 40,008 |
| 3 | | 34,111 | **40,600** |
| 5 | Four drivers | 39,485 | 40,063 |
| 5 | `record_ahead = "60ms"` | 34,898 | 39,892 |
| 5 | The plan's faults, for 60 s | 28,583 | 32,553 |
| 5 | ... the mean while no fault was in force | 34,858 | 39,108 |

**Packets saturate the drivers' machines.** With a connection for each worker they had no idle time, and the driver itself had only a fifth of the core. **The plan still has a connection for each worker.** On such machines, add `multiplex = true` to its adapter.
With shared connections the tester took 27 to 33 µs an operation without faults, when the plan has no FUSE disk, and 57 to 60 with them. Final reads count as operations. The store's `--linger` was not tried, since it [hides a seeded bug](flat-operations.md#a-wrong-guess), and nor were more workers.

**The nemesis shared a machine with a driver,** while two machines had no driver. That driver carried half as much as its peers, and its p99 wait for the record was 356 and 408 ms, against their 55 to 85.
A driver's weight of 20 in place of 10, in `controller/src/placement.rs`, moves the nemesis, the clocks and the controllers to those two. The large trial had that weight, and each run's worst p99 was 57 to 239 ms.
Its gain was not measured alone, and **the weight is still 10**, since the tests that lose machines have not all run with it.

## 24 runs at once

Only 500 machines could be had, so there were 24 runs and not 30, on 488 agents. etcd had one member, with 8 cores. `bench/fleet/together` started 23 runs of 10 minutes, with shared connections and `clock_offset=50ms`, and one of 2 minutes.
They checked 612 million operations under 24,107 faults, and left no key unknown. **All 7 seeded bugs were caught. Of 17 correct stores 15 passed, and 2 were `invalid`.**

| Store's cores | Bug | Machine that failed | Verdict | Median op/s | ... with no fault in force | Wait for the verdict, s | Archive and fetch, s |
| ---: | --- | --- | --- | ---: | ---: | ---: | ---: |
| 2 | | A driver's, for good | pass | 31,081 | 33,817 | 13.5 | 31 |
| 2 | | The nemesis's, for good | pass | 31,188 | 34,743 | 13.7 | 31 |
| 2 | | A store's, back with an empty disk | pass | 37,047 | 39,503 | 8.5 | 29 |
| 2 | `ack-before-fsync` | The nemesis's, frozen for 20 s | violation | 31,922 | 32,873 | 37.5 | 27 |
| 2 | | | **invalid** | 32,559 | 36,073 | 8.5 | 23 |
| 2 | | | pass | 33,162 | 36,150 | 1.6 | 26 |
| 2 | `replay-skips-log` | | violation | 31,153 | 35,670 | 41.0 | 20 |
| 2 | `wall-clock-ordering` | | violation | 32,546 | 36,637 | 65.8 | 26 |
| 2 | `dropped-write:1/1000000` | | violation | 34,437 | 36,790 | 7.1 | 31 |
| 2 | | | pass | 33,238 | 34,857 | 4.0 | 27 |
| 2 | `deposed-leader-reads` | | violation | 29,838 | 33,843 | 29.2 | 22 |
| 2 | | | pass | 34,111 | 37,443 | 11.6 | 30 |
| 1 | | A driver's, for good | pass | 27,952 | 31,253 | 1.2 | 30 |
| 1 | | A recorder's, for good | pass | 34,980 | 38,467 | 4.2 | 39 |
| 1 | `late-invalidation` | A store's, frozen for 20 s | violation | 34,331 | 36,643 | 54.8 | 25 |
| 1 | | A driver's, frozen for 20 s | pass | 27,540 | 28,780 | 2.7 | 42 |
| 1 | | | pass | 31,601 | 35,467 | 1.3 | 30 |
| 1 | | | pass | 32,671 | 37,127 | 4.9 | 29 |
| 1 | | | pass | 32,839 | 36,477 | 7.0 | 30 |
| 1 | | | pass | 37,001 | 39,070 | 14.4 | 29 |
| 1 | | | pass | 30,331 | 34,440 | 13.2 | 27 |
| 1 | | | pass | 31,667 | 35,920 | 9.3 | 34 |
| 1 | `ack-before-majority` | | violation | 29,230 | 30,583 | 42.8 | 32 |
| 1 | | A store's, for good | **invalid** | 32,515 | | 4.8 | 33 |

No run queued for over 2 s. An archive took 730 to 890 MiB, and the fetch left the record there.

**No run held its rate within 1%.** The drivers left 11 to 28% of the offered load unsent by the tester's fault. Those of their machines that we looked at were 9 to 27% idle. The tester took 63 to 97 µs an operation.
We had expected a second core for the store to close the gap, as it nearly did for one run, and it made no clear difference. More drivers' machines are the next thing to try.

**etcd took 3.4 cores,** for about 900 commits and 6,000 reads a second, with up to 1 GB of memory. About 450 s into the load, every run reported that etcd did not answer, for about 39 s, and twice more for 8 s.
We had not caused that, and don't know what did: etcd still made 450 commits a second or more. No run ended, and each lost 51 to 64 s to incidents, but for the short one.

### The two false alarms

Both are open, and neither has a test.

**A slow machine made the final reads time out.** In the short run a store's machine was destroyed. The survivors made their final reads, and a spare joined a fresh cluster, as designed.
During that cluster's final reads, n3's machine had almost no idle time and lost 30 to 63% to its host. Reads of n3 kept failing for 30 s, with a timeout of 150 ms. The final reads probably need to slow down for such a node.
That run also charged the tester with 68% of its first segment's load, which ran at about 32,000 op/s. We have not explained that.

**One wait for readiness lasted 70 s,** in a run that lost no machine, just after etcd's last outage. The store served 39,675 op/s before the load was paused, and no probe failed during the pause.
The result says that the store "was not ready within 30s", and that the tester had not watched it fail for a whole limit. The run with `late-invalidation` had the same reason, for 39 s, around etcd's first outage.
So the tester's wait may be at fault, and not the store. The cause is not known, and the runs' records were not kept.
