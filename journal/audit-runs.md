# Runs of the audit in which it failed by its own fault

[The design](audit.md) is apart. These show which of its checks misfire on a busy machine.

## The packet audit

Every scenario got its expected verdict, and **no check found a fault in Faultline. The audit exited with 1 for three mistakes of its own:**

| Scenario | Failed | Cause |
| --- | --- | --- |
| `watch`, `watch-bug` | The audit ended with an exception | It could not parse the reply to a watch's `read` |
| `files` | The same | It reused an `--out` folder in which it had planted a file, which `faultline check` refuses |
| `redis` | The audit did not object to a forged claim that a pause began 500 ms earlier | The node had been without power in that time, so the claim was true |

Those are corrected. The same captures of the three scenarios then passed, as did the file tests. The column leaves out `watch` and `watch-bug`, and the scenario `diverged`, which is newer.
[The journal](audit.md#where-the-audit-itself-was-wrong) has the causes of earlier failures.

**At commit a7216187, 10 of the 40 scenarios ran again,** five at a time on 5 cores of a busy machine: `kills`, `all-kinds`, `crash`, `stale`, `lost`, `diverged`, `queues`, `log-bug`, `watch-bug` and `redis`. None has a fleet.
Every check of the record held, over 414,129 requests. Two others failed:

| Scenario | Failed | Cause |
| --- | --- | --- |
| `kills` | It was `invalid`, with 66% of its load unsent | The machine was overloaded, and the median wait for the record was 89 to 150 ms. It was not repeated |
| `redis` | The audit did not object to a forged clock that was 2 ms out | That driver had been killed early, and each of its intervals was over 7 ms wide. The busiest driver's clock is now forged too, and the first one's if that gives a false order |

**At commit 6afd0c16, 32 scenarios and the file tests ran,** three at a time on 5 cores of a busy machine: the other 30, which include all nine with a fleet, and `kills` and `redis`.
Each got its expected verdict, and every check of the record held, over 1,442,604 requests. The audit missed two of its own forgeries, which it now catches in the same captures:

| Scenario | Forgery | Cause |
| --- | --- | --- |
| `log` | Two seconds in three have no request | The check counted the final reads as load |
| `redis` | A clock jump is 300 ms larger | The node was killed twice during the jump, and never told the time |

The packet audit did not run at commit fa0a198a. [The audit of the promises](../tests/promises/PROMISES.md) did, and none of its checks failed in 158 runs.
But [open bugs](../docs/results/known-issues.md) that those runs did not show break 10 of its 80 promises, and fixes leave untested cases in 5 more.

An earlier version, before the fault search, the FUSE disk and the group models, also had four runs of 150 s on 13 separate machines, which lost power or were frozen, cut off or destroyed.
Every check held there, over 516,732 requests.

### On separate machines

An early build had five runs of 45 s on 8 one-core machines: `log`, `watch`, `transaction`, `weak-reads` and `lock-bug`. In each, a tester's machine lost power, was frozen or was destroyed.
Three of 180,920 requests failed to pair, since the capture's time for each reply was over 200 ms too late. The probable cause is [a bug of the audit](audit.md#where-the-audit-itself-was-wrong), which is fixed. The runs were not repeated.

## The cheats

All 247 cases of the time ran with seed 32, on a release build of commit a7216187. That took 17 minutes on 5 cores of a busy machine, eight cases at a time. **233 were right, and 14 were not. In none of those was Faultline's verdict wrong:**

| Case | What happened | Cause | State |
| --- | --- | --- | --- |
| `team/store`, `init`, `adapter`, `readiness` and `action` | They were `invalid` | Their action connected to a port that their store did not open | The store opens it |
| `log/forgets-idle-topics` | It passed | The store forgets topics that are idle for 1.5 s, and none had been for over 0.6 s | The kill comes 6 s later |
| `revisions/wrap`, `blame/known-violation-hides-one-on-its-key` | They passed | The bugs begin after 1,000 and 1,200 writes, and the runs had 898 and 1,178 | They still last 8 s, and each bug now also begins 6.5 or 7 s after the first write |
| `blame/known-crash-then-a-silent-one` | It was `invalid` | The store crashed before the load began | It waits for the load |
| `lock/huge-tokens`, `disk/msync`, `syncfs`, `exits-on-sync-error` and `exits-when-full` | They were `invalid`, with 58 to 72% of the load unsent | Other programs loaded the host's disk, and the median wait for the record was 112 to 189 ms | Unchanged |

Those 14 then ran once more with the same seed, two at a time, and were right. One case has been added since, which makes 248:

| Case | At a7216187 | Cause | State |
| --- | --- | --- | --- |
| `blame/known-warning-just-before-a-new-crash` | It passed | A panic that the store had survived named its next crash | [Fixed](bugs/D-210-survived-panic-names-a-crash.md): it is a store failure |

## One answer from each oracle

Two oracles had been loosened to follow the product. Both were rewritten from the pages, and then agreed with it at the first try.

| Oracle | It allowed | It now predicts | Agreed on |
| --- | --- | --- | --- |
| Jepsen files | A pass or `invalid`, if some key had an unread write | `invalid` exactly if no read followed the first write, or no attempted write took effect | 2,400 files |
| `eventual` | Any settled read of an unknown write's value | Other values only until `converges_within` after that value's first read. Two new settings make that time end within a history | 18,000 histories, with `ttl` |

`undelivered` outlasted the audit's 200 s, and a long clock jump was blamed. But it did so again in a run whose only jump was 1 s: on two busy cores, a search of 32.5 s for 1,567 messages in 338 queues had 6 s left after about 90 s.
Either cause is allowed by the page, so the audit now leaves the time of that search out of its limit. Bounding the jumps would have changed the workload, and not helped. The scenario then held every check, over 325,670 requests.

## Flaws in one class of request

`cheats/obligations.py` has stores that refuse one class of request from one restart until the next. These were not caught as they should be:

| Flaw | Verdict | Cause |
| --- | --- | --- |
| Every `consume` of a log is refused | Pass | A poll of partition 0 ended the wait of consumer group 0 ([K-204](bugs/K-204-poll-ends-a-consumers-wait.md)) |
| Every `ack` is refused | Pass | No acknowledgement was owed ([K-203](bugs/K-203-refused-acknowledgements-pass.md)) |
| Every range read, or every add of 1 to 2 KiB, is refused | `invalid` | The verdict took the refusals for chance ([K-205](bugs/K-205-refused-class-looks-like-chance.md)) |

A correct store that takes 30 ms, with 8 workers and no rate, was `invalid` in every run, on the earlier release too: after a heal the driver sent only reads for over 3 s. That is [K-800](bugs/K-800-rereads-crowd-out-writes.md).

The gate was first tried with lists. The earlier build lost its last appends at each restart, and the later one also dropped 1% of all appends. The gate did not call that new: the earlier build failed every run already, and 30 of 47 later sightings still had a restart.
Both it and the unchanged build exited with 3, probably since `--allow-known` needs half of the operations to be on keys that pass. With registers the gate stopped the later build and let the unchanged one through, so that is the case that stays.

Wrong guesses: that a suspension of the load would outlast the wait for a node's timed-out write, that probes would come due during an early drain, and that a long fault would keep a killed run's prefix from growing. Each has a case, which held.

## All three audits on four cores

The question was why `make audit` exits with 1. Each part ran with debug builds, on four cores of a machine whose host took up to 13% of the CPU time. **It has still not been seen to exit with 0:** the three parts take about two hours there, and none was repeated whole after its corrections.

| Part | Commit | Ran | Took |
| --- | --- | --- | --- |
| Promises | 82336646 | All 352 scenarios, five at a time. 341 held | 60 minutes |
| Packet audit | 084eb6d7 | All 43 scenarios and the files, five at a time | 40 minutes |
| Cheats, simulated | 82336646 | The first 198 cases. 189 were right | 50 minutes, at a low priority |
| Cheats, real | 4e71b40e | The first 159 of 452. 158 were right, and one was starved of CPU time | 9 minutes |
| Promises, `large-drivers*` | 4e71b40e | All 8 held | 3 minutes |
| Cheats, simulated | 2d4f16ea | 54 cases, among them those of M-801, M-802 and L-803. All were right. So were the captures of four runs with 150 workers a driver | 12 minutes |

No run with a planted bug passed on the real engine, and no correct store was blamed on either. These were Faultline's fault, and are fixed:

| Bug | Shown by |
| --- | --- |
| [M-800](bugs/M-800-fault-at-the-edge-of-an-incident.md): the manual overstated which faults an incident discounts | `nemesis`, `double-wide`, `ahead-double` |
| [M-801](bugs/M-801-no-fresh-cluster-in-simulation.md): a simulated store that failed in its first start was `invalid` | `schedule/first-start-is-not-atomic`, simulated |
| [M-802](bugs/M-802-final-retry-waits-for-the-batch.md): one refused final read could make a correct store `invalid` | `night-fleet` |
| [M-803](bugs/M-803-simulated-memory-limit.md): a simulated store passed beyond its plan's limit on memory | `blame/leaks-memory`, simulated |

M-802 had hidden behind a wrong guess. The first reason of such a run is a network failure at the kill of a node's init, and that had been taken for the cause. But a host's problems are listed only beside another reason, which comes last.
With 1% of reads refused, the bug did not show in two simulated runs. With 10% it showed in both runs.

These were the audit's own:

| Scenario | Mistake | Correction |
| --- | --- | --- |
| `models` | At snapshot isolation 12% of the random histories were illegal, against a floor of 10% | Longer histories. The floor is the same |
| `files` | It expected a result in the folder of a killed run | It requires that run's confirmed violations |
| `night-queue` | It killed a second node while the survivors of the first were being drained, where the manual promises no pass | It waits for the fresh cluster. Not run again |
| `large`, `large-undone`, `large-undone-at-times`, `latency` | Four clusters of 34 nodes ran at once, and starved each other and their neighbour | They run alone. Not run again |
| Six scenarios of the packet audit | A clock that was 2 ms out, or a read that was 50 ms late, was within the run's own intervals | Each is as far out as those need |
| `redis-jump` | Redis sent nothing during a client cut of 427 ms, which the capture shows to the millisecond | It may be idle for a second |
| `log-bug` | The rule on fractured transactions had not ended after 15 minutes | It has an index. Both forms agree on 5,000 random topics, of which 2,230 are illegal |
| Five simulated cheats | They expected a store failure of a store that also crashes in its control | They expect a lead |
| Two simulated cheats | A limit of 240 s ended their replays. Their final reads never succeed, and are sent at thousands a second | 20 minutes for a simulation. Not run again |

`kills` was `invalid` and `log` outlasted its limit, both short of CPU time. The captures of both hold every other check. Five scenarios at a time is too many for four cores.

The fuzz target `code_map` had 10.5 million inputs in 10 minutes, and no failure.

### Tests that must miss a limit

27 end-to-end tests expected a `store-failure` for a missed limit or a failed check, which a starved host withdraws. They are now simulated, with the same plans. Over seeds 1 to 4, 107 of their 108 runs passed.
The other did not end within 240 s on busy cores, since its final reads cost 100 CPU-seconds. It now waits 3 s for them, and not 30.
Seven stay real: six signal a process from outside, and one is the read-only shard of registers. They can still fail when the host takes the CPU. Letting them accept that withdrawal was rejected, since nothing would then test that a real run blames a hang.

## All three audits on eight cores

Each part ran on commit 0a8c3816, while builds kept the other 24 cores busy and the host took 12 to 50% of the CPU time. [The audit's page](../docs/results/audit.md#results) has the counts.
A slow host starves runs, but it also reaches cases that a quiet one does not: all three bugs needed one.

| Bug | Shown by |
| --- | --- |
| [P-800](bugs/P-800-refused-commits-spread-over-topics.md): a log that refused every commit between two kills passed | `obligations/commits` |
| [P-801](bugs/P-801-interrupted-settled-reads.md): a diverged replica passed, since the nemesis was lost during its settled reads | `settled/diverged-without-nemesis` |
| [P-802](bugs/P-802-attempt-missing-from-the-result.md): an interrupted kill was in neither list of faults | `etcd-away` |

These were the audit's own. The first two rows assumed that a probe or the audit's own log takes under a second.

| Scenario | Mistake | Correction |
| --- | --- | --- |
| `up-machines`, `check-settles`, `ahead-roles` | A node had to end within 1 s of its fault's window. But the window begins after the probe, and the log may learn of an end late | The window must lie in the node's downtime. The same logs hold |
| `kills`, `disks`, `members` of the packet audit | A fault that was forged 500 ms early had really been in force by then. One probe had taken 1.1 s | It forges a fault before which the node spoke. The same captures hold |
| `clock-wobbles` | It aligned the two timelines by intervals under 20 ms, and the export had been widened to causal bounds | It uses the narrowest. The same log holds |
| `second-anomaly` | The damaged reply died with its node | It is planted again |
| `deployment/crashes-as-it-stops`, `ignores-sigterm` | Only n3 had the flaw, and it was never restarted | Every node has it |
| `killed/damage-during-a-power-loss` | The flaw began after 1,000 writes, and the run had 1,049 | It also begins after 6.5 s |
| Three more of `killed/` | They looked at another case's process as it ended | They skip it |
| `logged/append-struck` | It held home keys, which have no skew among themselves, to no skew against the store's clock. They were 0.17 ms out | They get their driver's bound, and their order within each key is checked exactly |
| `engines/known-loss-and-a-real-crash`, on e8881cc5 | Its plan listed the known loss only as `lost-write`, and it also showed as `stale-read` | It lists both |

Four of the 12 starved scenarios of the promises were on tmpfs, where reserving nine disks of 1 GiB took over a minute. The wrong guess was the kernel's lock on network devices. The stacks showed `shmem_fallocate`.

A cheat that deserves `invalid` proves nothing if the tester also fell behind. Up to 45 of the 341 that were right may be such, since the audit did not yet tell them apart. It now counts them as starved.
Making a starved run again by itself was rejected, since that would hide a tester that starves itself.

### Older tests that had lost lines

Each change to a fault test since 5347624e that had no second reader was read. Two were less strict than before, and are restored.

| Test | What was lost | Now |
| --- | --- | --- |
| The packet audit's client cuts | Redis needed no sign of life during a cut of up to a second | It must speak, or tell the time on its loopback |
| A driver's closed socket that is still sending | The host became a mock, so nothing read the kernel's table of sockets | A second test has the real socket |

The golden cases of latency differ in one verdict by design. A stall of 0.8 s at one node of three was a store failure by the old estimate, and passes by the probes, of which it holds up 0.9%.
