# Open bugs that have no file of their own

Status: open.

## What was open at `f0c9fcdc`

That commit had five known wrong passes and one false blame.

| Bug | Now |
| --- | --- |
| [G-401](G-401-unknown-dequeue-with-no-spare-queue.md), a FIFO queue with no spare left | Open. Besides new queues, one thing is untried: where a delivery needs an acknowledgement, a dequeue that never sent one can reorder a message, but can't explain its loss |
| [J-9](J-9-damaged-length-looks-like-a-stall.md), a length that is too great | Open for adapter programs |
| [P-800](P-800-refused-commits-spread-over-topics.md), under three refused commits | Fixed |
| [P-801](P-801-interrupted-settled-reads.md), settled reads that lose their driver or controller | Fixed |
| [Y-401](Y-401-gate-lost-with-etcd.md), `fleet attach --allow-known` after etcd is rebuilt | Fixed |
| [L-4](L-4-unemulated-file-after-a-fault.md), a file that is optional at first and needed later | Open |

## Suspected

These come from reading the code and the documents, or were seen once. Each is still to be reproduced and fixed, or shown to be impossible.

## A correct store blamed

| Id | What may happen |
| --- | --- |
| J-58 | A store that outgrows ext4 through a mapping or `io_submit` is blamed if a polled ring frees the space again within 100 ms. |

## A crash, a hang or no verdict

| Id | What may happen |
| --- | --- |
| J-67 = W-70 | Two of 17 correct runs of the nightly plan were `invalid` in the trial of 24 runs at once. One was probably M-700. The other, a long wait for readiness just after etcd had stalled, is not traced. Neither recurred in [19 runs](../full-fleet.md). |
| J-75 = W-75 | The loss of the nemesis's machine during a check command costs the pass, since only that machine knew how the command ended. |
| J-77 | An agent that returns after a restore of etcd, while a lease of the backup lives, ends every run that has begun since. |
| J-79 | A correct store is `invalid` if it exits as expected in all three passes of the final reads, needs over `ready.heal` after an outage, shows a read-only shard only episodes after its disk error, or keeps a lost driver's transaction open for over the limit. |
| J-81 | A correct lock store with writes of up to 1.2 s and a limit of 4 s was `invalid` in 1 run of 8. With [probes](../probes.md), seeds 1 to 8 all passed, which is too few runs to rule it out. |
| J-82 | Correct replies can count as unreadable: a Go client's bare `io.EOF`, a Python client that reads in another thread, a lost connection that libpq words differently, an etcd response over 64 MiB, or any reply still over 6 MiB in the record. |
| J-85 = W-80 | A dead key or store is `invalid`, and no `store-failure`, if the window had an outage of over 30% of the limit, if the limit ended in a failover, or on a small ext4 disk that is a tenth full. |
| J-86 = W-87 | Beside [what is left of that bug](J-86-long-key-under-suspect-clocks.md), a key that is stale by under 0.2 s can be `unknown` after one clock contradiction. A tangled history at snapshot isolation can time out, legal or not. |
| J-88 | A Jepsen set, counter or bank file is held in memory whole. So is an export to Jepsen's format if a suspect clock went 65 s without an exchange, and in the verifier a register whose excerpt excuses its witness. A night's data could exhaust memory. |
| J-89 | A run is not archived over a link under 0.53 MB/s, with over about 400,000 files, if two slow machines in a row fail, or if its only copy of a file is damaged. Fetches can exit with 70 for good once a keeper or a disk is gone. |
| J-90 | A template that fits the command's stack and not a role's ends that role. A very deep tree with a file at each level can outlast a request to its node. |
| J-92 | Under `clock-rate` three RabbitMQ nodes take 78 s to start, not 40 to 50, and may miss `ready.start`. On a fleet that does not confine vsock, a store that needs `io_uring` can't start. |
| W-72 | With 24 runs, all reported that etcd did not answer for 39 s, although it went on committing. The likely cause is fixed ([P-103](P-103-watches-from-old-revisions.md)), but that stall was not reproduced. Thirty runs, and six hours, have never been tried. |
| W-77 | The run ends without a pass if only the store's network is down past `ready.heal`, after 10 segments or 3 false starts, or if a node restarts in each of three passes of final reads. |
| W-81 | A lost transaction at a level that ignores real time, a weak-reads replica that never converges, and a damaged value that only a failed call read give `invalid` with no witness. |
| W-82 | A correct store gets no pass if its watches lag by over 5%. [The other cases](../exits-and-hosts.md#what-no-tester-can-decide) can't be decided, or were disproved. |
| W-83 | `check` holds a whole key of a history file beyond `--memory`. A checker's memory still grows with the number of violated keys. |
| W-84 | Losing both controllers with no command attached leaves the run `incomplete`, though its record is judged up to then. Losing both recorders of a stream leaves a gap until the end, though their disks are intact. A checker that is lost late delays the verdict by a whole reading. |
| W-85 | Many runs that start at once on one machine are refused after 60 s. A path that drops only large packets is never found sick. |
| W-88 | A hunt that runs have wholly preempted does not resume unless a command is attached. |

## A wrong figure or message

| Id | What may happen |
| --- | --- |
| J-95 | `writes.unobserved` leaves out the violated registers of a record of over 5 million operations. A long run may have fewer enqueues than its mix says. |
| J-96 = W-94 | One ZooKeeper crash has two signatures, one seeded bug can have several, and a fatal line 1.8 to 2 s before an exit may be left out of its signature. |
| J-99 | `--fail-fast` does not stop for a log's loss that looks like retention under clock jumps. |
| J-101 | The index counts the folder of a refused run, or of a fetch of a wrong id, as not passed. An interrupted withdrawal stays listed as `unarchived`, and a killed export leaves a `.draft-*` file. |
| J-103 | A run of 121 nodes on four cores had no verdict when it was stopped after 130 s. Another, and one of 10,000 workers, ended `incomplete` with no operations, for a cause that is only presumed. |
| J-105 | Two fixes rest on inferred causes: a correct lock store's "no read succeeded" (`group-end-lock`, seed 3), and a read-only shard that had no `store-failure` in 4 runs of 9 on a busy machine. That code has since been replaced. On overloaded cores, the read-only shard now gets `store-failure` in 3 runs of 5, and `invalid` for the host's lack of CPU in the others. The lock store has not been run again. |
| J-106 | No whole night of lists, queues or a group model has been run. The final reads of a night's groups and the drain of a night's queues were never timed. |
| J-107 | Of real kernels before 6.15, only 6.1 has been tried, and only for exits. There `a_hardware_exception_is_reported_in_any_process_that_does_not_handle_it` fails for a node with no port, which no plan has. Telling a timer's signal from the host's rests on where Linux keeps a `siginfo`. Off x86-64 a trapped call may be interrupted. |
| J-109 | No test covers: the controller's question to the checkers about hidden messages, the flush before a value is dropped, the controller's check of `ran-on-NAME`, the new handle of a repeated set-up, a new connection that hides a restore of etcd, the agent's shared heap, or a whole run with a driver that is killed for memory. |
| J-113 | NATS with 1,000 streams once got `store-failure` for readiness. That was never reproduced, so the fix is a guess. |
| W-93 | A lost write that is soon overwritten is called a stale read. |
| W-95 | The live view omits some reasons that rule out a pass. A missing store program is found only when its node starts. |

## Leads with no id

Independent testers and developers had no time for these.

- One run in ten of [Y-602](Y-602-another-nodes-wait-explains-a-hang.md)'s script passed with no repeat. A driver's stall may have extended the limit for readiness, since a refusal that a yes follows is logged only under `objectives.recovery`.
- One register at 40,000 op/s was `invalid` in 2 runs of 4, with "no cas swapped". Each expected value is probably stale by the time that its start is recorded.
- By reading, a queue's real loss is not kept beside the record if an early drain's loss of that queue was kept first (`covers` in `live-check/src/confirmed.rs`). If the first message then comes and the record is damaged, no violation is listed.
- By reading, a record with a gap withdraws an early drain's loss whose message was acknowledged within one skew bound of that drain (`owes_from_before`).
- By reading, the final reads' growing timeouts ignore `ready.heal`. A node that drops requests and recovers late in a limit of 10 s may next be asked after it, and the run is then `invalid`. One long wait for the record also lengthens a node's timeouts for good (`driver/src/engine/final_timeouts.rs`).
- After the reference store's leaders began to send in rounds, three simulated seeds caught `snapshot-in-two-files` once where they had twice, and `even-quorum` twice where they had three times. That may be chance.
- In [the last trial](../where-the-time-goes.md#what-the-runs-showed), an at-least-once run had a quarter fewer faults than before, and a command said that the coordination store did not answer while etcd was healthy.
- Two nodes' disk daemons ended with "Cannot allocate memory" when the disk under their images failed. The run was rightly `invalid`, and that error's origin is not known.
- A log's final reads went at 1,400 a second (KN-61), and a group model's temporary files grow by 20 to 54 bytes an operation (KN-60).
- On four overloaded cores, `nats-log.toml` with seed 85 got a `store-failure`, "stream k7-2: no leader yet", after a power loss. It passed at a lower rate. That may be a false blame by the slowed limits.
- On two starved cores an agent was unreachable for 100 s, and one undisturbed run was `incomplete` for want of recorders. A correct store that needs 2 s of CPU time within a limit of 3 s was `invalid` in 3 of 3.
- A store that spins in 32 processes on one starved core is only `invalid`. By reading, children that nobody waits for count as neighbours, so a store could starve itself.
- A script with more `follower` roles than there are followers killed the leader and passed, once.
- `faultline-verify` says that `result.json` miscounts when every recorder has died. A queue that allows one unacknowledged delivery at a time was `invalid`.
- With `--seeds`, a gate may record the seeds in which a worse bug could not be proved, so that its retry passes.
- In simulation, `sendfile` to a pipe still copies, and `objectives.recovery` leaves out computing time. On the FUSE disk, `msync` also saves the file's other writes.
- A check's `settle` and `max_staleness` run by true time while the tester slews a node's clock.
- `etcd-read-index.toml`, which should show a bug of etcd, passed once when it was cut from 90 s to 40 s.
- On a very busy machine, `etcd` with a latency limit of 100 ms was `invalid` in 2 runs of 4, and `etcd-backup.toml` in 2 of 5.
- In `bench/shrink-simulated`, `b04`, `b05`, `h08` and `rename-before-sync` had not finished after 340 s. The hunt, the shrink or a confirmation may overrun its limit.
- If a smaller simulated plan fails just before the time is up, it has no fresh run. `shrink` then prefers an earlier plan of up to 6 steps that has a rate, so its result may not be the smallest that failed.
- By reading, a run's saved list of missed recoveries only grows.
- One Kafka broker with the default replication of its internal topics is never ready.
- A step for `current-leader` may fall on a deposed leader although the store has terms that could show that ([J-25](J-25-deposed-current-leader.md)). A restore of etcd from a snapshot might be noticed by its term or index ([J-18](J-18-fact-lost-with-its-agent-and-etcd.md)).
- Two hangs at damaged replies pass in a partition's first second, or on its smaller side. By reading, so does one that begins within a timeout before a long pause or kill.
- On overloaded cores, `staleness_far_shorter_than_the_skew_is_caught` once missed its planted bug.
- A correct `watch` store that returns one revision a poll was `invalid` once.
- Killing a driver just after a backup gave "restore 1 was not checked" in 1 run of 7. Galera's example did not start from its saved disks, in one try.
- After a restart of `fleet up` with fewer machines, `fleet delete` reported success, and the run could be fetched again once the others were back.
- A slow check command runs twice before the first fault: one of 8 s delayed a script that was due at 3 s to 16.6 s.
- By reading, the extra registers are not created again after a fault, which matters if each node declares its own. `conform` may miss a `prepare` that resets a log.
- In the audit's `sharded-disks` the store never met its `disk-full`.

## Disproved

| Suspicion | Why it is no bug |
| --- | --- |
| Offsets that lag more than polls give a false `lost-commit` | Only a `committed` that is marked `final` is held to that rule, and [the model](../../docs/models/log.md) says that such a read must not lag |
| Redis with `ttl` and short pauses is falsely blamed | A simulated hunt of Sentinel under pauses had violations in its first 2 runs of 22. Each came within 1.5 s of the end of a pause that had caused a failover, while the Sentinels named two primaries. The original run was not kept |
