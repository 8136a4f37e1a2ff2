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
But [open bugs](../README.md#known-issues) that those runs did not show break 10 of its 80 promises, and fixes leave untested cases in 5 more.

An earlier version, before the fault search, the FUSE disk and the group models, also had four runs of 150 s on 13 separate machines, which lost power or were frozen, cut off or destroyed.
Every check held there, over 516,732 requests.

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
