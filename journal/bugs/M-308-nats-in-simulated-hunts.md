# M-308 NATS did not recover, and lost writes, in simulated hunts

Status: not a bug, as far as new runs show. The original runs were not kept.

`faultline hunt examples/nats-hunt.toml --engine simulated --seed 1000` had failed with two releases, and the emulator was a suspect. That seed draws three nodes, a queue, `sync_interval: always`, no damaged disk and an operator who edits the stream. Each release failed again in its first run.

| Release | Failure | Cause | Evidence that it is the store's |
| --- | --- | --- | --- |
| 2.12.1 | `no-recovery`: only 1 follower caught up, after an edit and a kill | [The killed server forgot the stream](../../examples/findings.md#nats-forgets-a-stream-that-was-edited), and deleted it as an orphan | Two edits and one kill gave the same log line and the same missed limit on the real engine, whose busy host made that run `invalid`. 2.15.3, whose source has the fix, passed |
| 2.10.20 | Nearly all of the backlog was lost at a power loss of all three nodes | Two servers logged `Snapshot corrupt, too short` for their metadata, and the stream came back with a new Raft group | `InstallSnapshot` writes the file without a sync, and then compacts the log. 2.12.1 syncs it. This was not repeated on the real engine |

**Wrong guesses.** The thread stall that came just before the first failure played no part. The tester's `purge` was suspected of the second, but it names only one of the two queues that lost messages, and only acknowledged ones. One edit did not reproduce the first: a server replays an entry at its start only if a later one says that it was committed.

**Not traced.** The `no-recovery` of 2.10.20 and the lost writes of 2.12.1, which earlier builds had with this seed, did not recur.
