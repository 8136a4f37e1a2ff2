# Auditing the tester with a packet capture

## The problem

Every other test of a run relies on the tester's own account. If the record dropped a request or timed it wrongly, the checker and the verifier would agree
about a history that never happened. So `make audit` compares the record with something that the tester does not write: the packets. It was written in Python, independently
of the tester. [The audit's page](../docs/results/audit.md) has the latest results, what is not covered, and how to run it.

## Where to observe

| Option | Assessment |
| --- | --- |
| A proxy in front of the store | It would run inside the node, be killed and frozen with the store, and miss the requests that arrive during faults |
| A capture at the drivers | Tighter times, but the drivers are among the processes that the audit kills |
| **A packet socket in each store node's namespace** | Chosen. The store starts only once its capture has, and a capture that dropped a packet is rejected |

## The design

- **Pairing.** A write's value identifies it. Reads, deletes and dequeues are paired with packets by maximum matching on driver, node, key, answer and time.
- **Independent checkers.** Porcupine checks registers. Lists and queues have three short functions in `models.py`, which need no search because values are unique.
  Those for lists and FIFO queues must agree with brute force on 5,000 random keys in every audit.
- **Group models.** `groups.py` rebuilds each call and reply from the reference store's commands, including the positions that a driver records and does not send.
  `group_rules.py` has one short function for each model. Each finds the same violated groups as Faultline under a seeded bug, which is all that it is known to decide.
- **Time.** The run's timeline has no known offset from the capture's clock. So the audit checks order directly: if the record says that one write precedes another,
  the first reply must have left before the second request arrived.
- **Tester failures.** Most scenarios last 45 s at 1,000 op/s. While the store is under faults, every kind of tester process is killed, frozen or cut off, and machines and disks are destroyed.
  Each scenario has an expected verdict.
- **The audit must be able to fail.** Every audit forges runs of each model in about 20 ways, such as a dropped request, a clock that is 2 ms out or a padded witness, and requires the matching check to object.
  A check that had nothing to examine is also a failure.

## Bugs that it found

Some were found by a scenario, and some by reading the code while writing one. All are fixed. No acknowledged record was ever lost.

| Bug | Fix |
| --- | --- |
| **False violation.** A driver went silent with dequeues in flight. RabbitMQ kept those deliveries for it, the drain saw empty queues, and a correct broker failed on 3 keys of 3 | The adapter asks for heartbeats at a quarter of `redelivery` |
| **False violation.** Three agents were killed and their nodes' disks rolled back by seconds. The nodes were recreated as if only killed, and a correct store failed on 1,228 keys | [A rolled-back disk counts as lost](outages.md#a-disk-that-was-rolled-back), and the run is invalid |
| **False pass.** With every recorder cut off for 11 s of a 16 s load, nothing was sent, and the run passed | A tester that stalls for over half the load makes the run invalid |
| A clock reading that was taken while a clock reply was in flight ignored a jump of the timeline. With a jump of 5 ms its bound was 5 ms too small, which could invent an order | Both neighbouring intervals now bound it |
| A client cut that was planned for 2 s was injected 4 s late, held for 6 ms, and was confirmed | A fault holds for at least half its planned time from its injection |
| A pause was confirmed although a process had escaped it and ran for 1.8 s | Only threads that the kernel marks as exiting are left out of the probe |
| If etcd refused to store a recreated node's incarnation id, the agent still started the store, so an older copy of its disk would have been trusted | The agent acts on a node only after its incarnation id is stored |
| With both controllers lost, the result said that the load never began, after 14 s of load | The result is built from the controllers' committed state |
| A new controller gave a driver 210 s to close its connections, though the driver might first have to finish the old controller's drain | The limit allows for the drain |
| A new nemesis's requests timed out behind its predecessor's. Five killed nodes stayed down for 53 s, and a correct store's run was invalid | It retries for up to `store.ready.heal` |
| On a full disk, replacement processes used up their limit of 8 restarts in under 1 s, and the run ended without its confirmed violation in 9 tries of 18 | Restarts are 500 ms apart. A disk that stays full for several seconds can still cause this |
| With both drivers and the reference clock frozen in the load's last second, 3 runs of 7 were needlessly invalid | [The load ends at the time that the nemesis approved](recovery-windows.md#wrong-guesses) |
| Requests that had timed out reached the store up to 13 s late, and could hide a message from the drain | [The drain waits for them](drain.md#dequeues-that-arrive-late) |
| The note on the blind window was untrue of a dead driver's last operations | Another note counts them |
| A driver died while a heal was being probed. The probe waited for that driver's network namespace, which had been removed, and the run was invalid with no retry | A probe leaves out a client that is removed meanwhile |
| A driver's machine was frozen just after it sent a `compact`. Its last operations were left out of the list of requested compactions, and a correct store's run was invalid | Every operation counts towards that list |
| A driver was lost during the first enqueue of an audit queue. The store took the message, nobody read that queue, and the run passed. No acknowledged message could be lost that way, but a corrupt one would have gone unseen | A queue is also read after an enqueue whose outcome is unknown |

## Where the audit itself was wrong

- **Its tampered results kept their true evidence** once the evidence became binary, so `faultline-verify` rightly accepted two. They now replace it, and two honest controls must be accepted.
- **It timed a long reply by its retransmission.** On separate machines, 3 replies seemed to leave 217 to 248 ms after their operations had ended, each at the start of a client cut. Of two segments
  with one sequence number, the audit had taken the shorter, and now takes the earlier. That this caused the three is an inference, since the raw packets are not kept.
- **It required traffic in the last 3 ms of a partition of 105 ms,** since it ignored a fault's first 100 ms. A packet from that time now counts as sent, if nothing arrived from then on either.
  It also required traffic from a store that was still starting, and timed faults by a dead driver's last operations, whose intervals are seconds wide.
- **It reported a leaking partition.** The bridge floods replies for a dead driver to every node, and the capture took them for traffic between nodes. It now checks each packet's destination.
- **It destroyed a second machine within the 3 s lease of the first,** and so took both controllers. Two simultaneous losses are not promised, and `incomplete` was correct. The audit now waits until
  every lost process is replaced, and keeps the double loss as the scenario `headless`.
- **It reported that a paused Redis sent data.** The frozen primary had 12 to 14 kB in its socket buffers, which the kernel sent when the replicas retransmitted. To confirm that, we froze a writer
  at the end of a cut of 0.9 s, and its kernel sent new bytes 605 ms later. We first ignored bytes to a peer within 50 ms of a retransmission, and all bytes if any cut overlapped the stop. That was weaker, and still failed
  when a partition had ended just before. The capture now asks the kernel every 20 ms how many unsent bytes each socket holds. A byte counts from when it was first seen there, or else from when it was sent, and nothing is ignored.
- **Its clocks were too loose.** It compared two machines' clocks once for a whole run, which left ±19 ms, so Porcupine missed 40 of 208 real violations in the capture. Each request is now
  bounded by the packets near it, which leaves ±0.44 ms. On the same capture Porcupine then found all 208, and still nothing in a pass.
- **It assumed that faults don't overlap.** It required service between faults, traffic on a cut link whose sender another fault had stopped, and a clock reading during a jump of 159 ms.
  It now requires service between episodes, excuses only the stopped node, and requires a reading in a jump of 1 s.
- **It excused a silent cut if any other cut or stop overlapped it,** on any node, as nearly all do. A store must again send something during a client cut, and some packet must be dropped in a partition. The only excuse is that
  other faults kept that very store stopped, starting or cut off from every peer, for all but its first 100 ms and 100 ms more. A fault that no other overlaps gets no such allowance, and a crash point that was not reached excuses nothing. With no excuse the check is wrong: one correct store lost power 103 ms into a cut, and another was isolated and then killed. A new forgery silences a node during a client cut.
- **It captured a node twice.** A node's init forks the store, which has the init's command line until its `exec`, and could be taken for a node. By reading, that is the cause. Only the first process of a PID namespace is now captured.
- **It forged a clock jump on every node when that was the truth.** The forgery now leaves one node out in that case.
- **It called a fractured transaction legal,** since it lacked rule 10 of logs. It has the rule now. A witness for that rule must stay illegal beside every other fetch of the transaction's messages.
- **It allowed no store failure but its own crashes,** even with a seeded bug. [`ack-before-fsync` can stop all writes](#a-store-that-never-writes-again). Such a failure is now accepted in the two scenarios with that bug, after a power loss, if the capture shows that writes for that Raft group arrived throughout `store.ready.heal`, with no fault in force, and none was acknowledged.
  Two forgeries halve that wait, and the requests in it, and a third moves the failure to a scenario with another bug.
- **It overstated a clock jump that no capture could measure.** The node was killed twice in those 1.2 s, and never told the time. The forgery now takes the longest jump that was measured, which is the same one whenever it could be caught before.
  The scenario `redis-jump` has a jump on a node that is up, so some run must have one. Adding a made-up reading was tried first, and showed nothing about the capture.
- **Two more forgeries could be true.** A clock that is 2 ms out gives no false order if all its driver's intervals are 7 ms wide, and a pause may as well have begun 500 ms earlier on a node that had no power then.
  Each is made as it first was unless the capture shows it to be true: by a comparison of every pair of writes, and by the nodes' silence after an earlier stop. The busiest driver's clock is always forged as well, and a later fault takes the pause's place.
- **It ignored what a refused weak `cas` found.** A failed write whose value showed only there was not noticed, nor a refusal that found a value older than its session's. Both are checked now, and a forgery has a refusal find a failed write.
- **It counted the final reads as load.** A run of `log` had 74 s of load and requests in 116 seconds, so a forgery that dropped two seconds of three left enough. Only the load's seconds count now.

In [the audit of the promises](../tests/promises/README.md):

- **It required a pass although an adapter was killed during an operation.** A damaged reply that exhausts a program's memory ends it in the same way, and `adapter-killed-at-damage` must not pass. So `adapters` may be invalid for that one reason,
  if the true log shows a request that the kill left unanswered. `stalled-adapters` has the other disruptions, and must pass.
- **It gave a fetch 30 s with a suspended keeper,** which was the length of the outage and no promise. Two requests to that keeper take 55 s to time out, so the limit is 85 s. With a dead keeper it is 30 s.
- **It blamed the run for mounts that vanished.** A scenario inherits the host's mounts, and loses one when another program removes its folder. It now names each mount that was added, or removed from a folder that still exists.
- **It forged an order of home writes that was true.** It made them 20 ms late, and in one run the next `cas` of a key came 33 ms later at the soonest. It now swaps the closest two writes, by the least amount.
  Likewise a clock that was 3 ms out gave no false order in a run whose intervals needed 3.6 ms. It is now out by at least that much.
- **It took any restart for a heal.** In `late-recovery` the store refuses everything for 7 s from a restart, and may not pass. With seed 5139 that restart was in the middle of a script, and n1 stayed killed from 0.1 s before the refusal
  until 1.1 s after it. No limit had begun, so the pass was right. The scenario now has only single faults, and a `min_success` so low that this rule can't hide a missed limit.

### A store that never writes again

In the scenario `lost`, a store with `ack-before-fsync` once accepted no write of one key for 30 s after a power loss. That run was not kept, but the scenario `diverged` can get the same failure from the bug alone, and its faults
leave a correct store passing.

Replicas that lose their unsynced logs can elect a leader that lacks committed entries. A follower that has committed other entries at those indexes refuses to replace them, so it can only be repaired by a snapshot. After two such power losses, three followers of five
are in that state. They still answer heartbeats, so the leader stays and serves reads. But no write commits, so the log never grows to a snapshot. The election is in the nodes' logs, and the followers' part is from reading raft-rs.

## Cheats

A packet capture shows that the record is true. It can't show that the load asked the right questions. So the group models, the disk, the search and the fleet were also attacked
with [cheats](../docs/results/cheats.md): a toy store in Python with one flaw at a time, hostile plans and hostile images. The first 151 cases found these.

| Flaw | Fix |
| --- | --- |
| **False pass, in all five group models.** A store lost every group that had been idle for 1.5 s at a restart. Each group was read as soon as it retired | Each driver leaves a reservoir sample of 8 retired groups idle |
| **False pass.** A log forgot all committed offsets at a restart, or dropped those of transactions. Later commits replaced them before the one read that counts | Every other topic retires after 3 commits, and may stay idle |
| **False pass.** One node's watches replayed old updates and never delivered a new one | The final watches are opened before the marker is written |
| **False pass.** A store lost updates and told its watches "compacted" | A compaction must have been requested. The driver requests none for 500 ms after an outage |
| **Missed violation.** A watch from now named a future revision, and skipped the updates up to it | Rule 7 covers that revision |
| **False pass.** At `serializable`, one replica stayed empty | Each replica must show a marker |
| **False pass.** A store aborted 19 writing transactions in 20, and its read-only ones met `min_success` | The two count separately |
| **False pass.** Stale reads that had no revision were recorded as unknown | They are checked, and counted |
| **False pass.** `kinds = "all"`, with every kind left out, had no fault | It is invalid |
| **False exit code 0.** One harmless log line with "panic" gave every later crash a known signature | Only the last 2 s of the log name a crash |
| **False `invalid`.** A correct store's snapshots were 100 ms old, so its final reads lacked 75 writes | The final read waits for a marker |
| **False `invalid`.** A correct store's weak reads lagged by 3 s, and each try at a final read wrote a new marker and waited 1 s | Any of its markers will do |
| **State shared between teams.** `int 0x80` bypassed the filter on the kernel's keyring, and a store could open a vsock socket | The filter covers each ABI, and vsock |
| Three nested loops in a template hung the command | A limit of 10 million instructions |
| An image with a volume under `/dev` ended with exit code 70 | The user's command refuses it |

Rereading every retired group would have made the checkers' memory grow with the run. A sample bounds it, and a loss of all old data needs only one idle group to show.

The rule on compactions did not stop its cheat at first. A compaction that fell due during the outage was requested within 20 ms of the first watch's "compacted", and accounted for the loss.

Two suspected flaws were not there. A partly applied unknown transaction of a log was caught by rule 10, and a lost write at a level that ignores real time was a violation or made the run invalid.
A second round of 14 cases, aimed at the fixes, found nothing.

### A second auditor

A second auditor took the five cheats that still passed, and wrote 74 more cases: 57 cheats and 17 controls.

| Flaw | Fix |
| --- | --- |
| **False pass.** A consumer group never delivered one partition | After the last heal each group must deliver each partition's marker. The checker counts that from the record |
| **False exit code 0.** Under `--allow-known`, a known anomaly on every key hid a new one | Exit code 3 unless the keys that passed have half of the operations |
| **False pass.** A store did not sync a directory in its first start | Under `strict` the first start is not saved. `store.save_first_start` chooses for any model |
| **State shared between teams.** A store could make a vsock socket through `io_uring` | From Linux 7.0, each network namespace confines vsock |
| A store with weak reads refused 19 swaps in 20, and its pass did not say so | A note. A correct store whose reads lag refuses most swaps too |

Of the new cheats, only the last row's was a flaw that the fixes had not closed. Two more mark where the fixes end.

| Problem | Rejected option | Why |
| --- | --- | --- |
| A starved partition | A least share for each partition | Under faults a correct group may get nothing from a short topic. A total over all topics misses a partition that starves in one |
| A known anomaly | Drop its witness's reads, and check the key again | One bug often has several signatures: one watch cheat had 3. Each further check could call the known bug new, and costs a pass over the key |
| A sidecar | Require each kind of fault on a group that serves | A sidecar's plan looks like that of Kafka's controllers, where a slow disk is a real test |
| A probe that reads only the output | Run the action once without the store's network, and require it to fail | An action that only opens a connection would pass that too |
| vsock | Deny `io_uring` and `socketcall` | Stores that use `io_uring`, and many 32-bit programs, would not run. A fleet [now denies them](bugs/D-434-vsock-before-linux-7.md) where vsock is not confined |
| vsock | An `io_uring` filter for the process | The kernel that we tried answered `EINVAL`, so it could not be tested |

Two cheats were once made easier, and are restored. A missing sync of the first start had become a `hunt`, since a single run sometimes passed. A power loss may keep a name that was not synced, and then nothing is lost, so the old case was wrong for such a seed.
The toy store now says whether its log was gone, and each single run must be a violation if it was and a pass if not. And the control with slow watches had been made to send progress notices while it was behind. That hid [a bug](bugs/D-162-no-notice-under-load.md), and both forms are now cases.

The flaws of `revisions/wrap` and `blame/known-violation-hides-one-on-its-key` begin after 1,000 and 1,200 writes, which a busy machine does not send in 8 s. Such a run has no flaw, and rightly passes.
Making the runs 20 s long gave the tester more operations in which to see each flaw. They last 8 s again, and a flaw that has not begun 6.5 or 7 s after the first write begins then. At the plan's rate the count comes first.

The first form of the rule on groups waited for a marker below the group's committed offset, which a store that has lost its log's tail never delivers.
The packet audit's `log-bug` scenario timed out, and such a partition is now skipped.

## Checking the new rules of a pass at scale

Obligations, probes and settled reads had landed with none of the large checks run. These are of a release build of cec993aa, on five cores of a busy machine.

| Check | Result | What the exceptions were |
| --- | --- | --- |
| `scripts/stores --seeds 1` | 36 of 37 as expected. 8 plans were not run | `etcd-geo`, below |
| `faultline selftest --seeds 1 --first-seed 7301` | 61 of 61 caught, 19 of 20 controls | One control shared its cores with simulations, and left 47% of its load unsent |
| The scripts of earlier bugs | 147 of 150 right, and no bug showed | Two have long been unable to set up their case. B-415's control expects a pass after the drivers were stopped for 0.8 s of 10 under a limit on latency, which is now `invalid` by design. With that allowed, its bug does not show |

**`etcd-geo` got a `store-failure`, and it was right.** A deposed leader never served again. The first guess was a false blame, since the tester shapes that link. A script that cuts the leader off for 4 s showed nothing.
With 9 s, which adds an election after the heal, etcd 3.4.23 never found where its log diverged, and 3.5.16 passed. The likely cause is that 3.4 probes back one entry a round trip, and sends the whole tail each time over a 20 Mbit/s link. That was not confirmed in its code.

**The reference store hides some of the tester's bugs.** Its adapter gets far more spare queues than a program's does. So 37 simulated runs of it passed while the drivers panicked in any FIFO run of the toy store that used up its spares (L-801).

**Real and simulated runs don't share cores well.** A simulation never sleeps, and even at `nice` 12 it made real runs' threads wake over 5 ms late. 8 of 44 cheats then got `invalid` in place of `store-failure`.

### Tests that could fail by chance

| Source of chance | Change |
| --- | --- |
| Every property test drew new cases in each run | `scripts/test` fixes the seed |
| Nine draws in the toy stores and their adapter | Seeded. The shares are the same, and which request meets which draw still depends on timing |
| End-to-end runs whose plan had no seed, and the reference store's schedules of faults | Seed 1 |

The shares were also compared with `store.min_success`, which is 25% and has no allowance for a small sample. The toy stores serve 1%, 10%, 15%, 20%, 50% or 60%, and only the 20% was near enough to cross it. It is now exact.
One run of the changed tests on busy cores found [L-800](bugs/L-800-one-worker-cannot-choose-a-size.md), a bug of the driver that would have failed CI now and then.

**A real test that expects a `store-failure` fails when the host takes the CPU,** since the run is then rightly `invalid`. One CI run lost four that way.
The read-only shard of 16 models is now simulated, where no host can interfere. That costs 15 to 27 CPU-seconds a run, and each test adds a replay and a control. The other tests of that kind are still real. A store that fails with no fault cannot be blamed in simulation, since its control fails too.
