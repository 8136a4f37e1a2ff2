# A manual that a newcomer can read

## The problem

`docs/` had 91,000 words. Each fix had added a sentence on its edge case, so the pages described the implementation. The tables of a plan's fields were kept by hand, and two of the schema's descriptions
contradicted them.

## Options

- **Trim each page.** Halving the sentences of pages that were already terse would have made them unreadable.
- **Rewrite around what a user writes, sees and relies on.** We chose this. The pages other than the measurements went from 79,000 words to 33,000. The drivers' and the search's internal constants are gone, since the code and their entries here have them.
- **Merge the small models' pages.** A test reads an example from each, and the code cites their rules by number, so they stay apart.

Formal specifications that the code cites are now READMEs of the `verifier`, `verdict`, `recorder` and `refstore` crates, and the findings' evidence is beside their plans. That moved about 17,000 words.

A test in the `plan` crate generates the list of fields from the schema. A step of `scripts/docs check` would have made checking links need a build. The fields of adapters, models and faults are still written by hand, beside their explanations.

## Narrow limits

These held at the time of the rewrite. They are too rare or too internal for [the manual's list](../docs/results/limits.md).

- **A driver that is cut off from the store as the load ends does not report the keys that were failing for it** ([D-602](bugs/D-602-key-fails-as-the-load-ends.md), [D-701](bugs/D-701-lost-driver-takes-its-failing-keys.md)).
- **A dead driver's last 0.1 s of operations get intervals that are seconds long.** The result counts them ([why](clock-bounds.md#a-dead-drivers-last-operations)).
  That is up to 1 s if its clock exchanges were late. Any more makes the run invalid.
- **That the store runs inside its nodes.** A store that is served from outside, over UDP or through a relay in the node, would pass the pause probe, which looks only for TCP listeners outside the node.
- **That a crash is visible.** A supervisor can hide an abort or an error's exit if the process does not listen on `store.port`, or has listened for under 200 ms,
  since [other processes may end by design](store-failures.md). Without root it can hide some hardware exceptions too. Without root and before Linux 5.14, [a supervised server that is not dumpable](bugs/D-664-undumpable-server-is-not-watched.md) can't be watched, so its run is `invalid`.
  At a restart, a helper that exits with an error or aborts is not blamed, since [a correct one may, once its server has stopped](bugs/D-622-helper-segfault-at-a-restart.md).
  A kill or a crash point that comes just before a crash prevents it. [No tester can tell](bugs/D-484-crash-point-at-a-panic-message.md) that store from one that must be killed at that very moment.
  A crash is also lost with its machine's disk, if the nemesis had not yet polled the node, as it does every 250 ms for each 64 nodes, unless it is being replaced. [No evidence of it](bugs/P-3-crash-lost-with-agent.md) has then left the machine.
  The same holds for [a driver's crash](bugs/D-71-driver-abort.md) that its agent had yet to commit.
- **That the fleet's etcd keeps what it acknowledged.** A write that a restore from a backup has lost is noticed by the agent that made it, unless that agent is lost too ([more](bugs/D-300-restore-between-renewals.md)).
- **A store that fails every probe of one request for half of `ready.heal`, with the load paused, gets a store failure,** even if it only serves at random, unless it serves some other probe meanwhile.
- **A store that is restarted during each of the three passes of the final reads is `invalid`,** since no read follows its last restart ([D-700](bugs/D-700-restart-during-the-third-pass.md)).
- **A run whose etcd is lost while its result is saved is `incomplete`.** A local run that is killed then has [no `result.json`](bugs/D-651-unfinished-result-taken-for-final.md), and needs `faultline check`.
- **Losing both recorders of a stream leaves a gap until the run ends,** even if their disks are intact. Only the last check of the record uses those disks ([why](record-replication.md#three-things-that-were-not-needed)).
- **One stall can set the whole run's skew bound,** and a bound of 100 ms makes the run invalid ([a mitigation](real-machines.md#what-broke)). A clock that breaks the drift limit twice within 10 s can get a bound of 150 ms.
- **A run waits for a stalled tester for at most `ready.heal` and 30 s.** The first timeout of a stall of the drivers looks like a hung store, and counts against the store's limit for a pass.
  A fault that no request overlapped is retried up to three times.
- **A run whose record was lost or never sealed lists only the violations that its checkers kept,** and not every violation in what is left of the record, since nothing proves what that lacks. If etcd is lost too, so are those of [up to the last 10 s](bugs/D-540-violations-kept-without-their-excuses.md).
- **Many runs that start at once on one machine** queue for the kernel's network lock, and are refused if an agent takes over 60 s to answer ([more](test-suite.md#many-runs-starting-at-once)).
- **The live view does not show every reason that a run can't pass.** A skew bound over the limit, and a fault with no operation during it or no success after it, show only in the verdict.
- **Two failures were never reproduced.** The pause probe [once misfired](fleet-etcd.md#a-thousand-agents) on a store that keeps starting processes, and its likely cause was fixed.
  One run of 10,000 workers on an overloaded machine ended before its first operation, and [its likely cause](bugs/L-9-unexplained-failures.md) now makes a run `invalid`.
- **Brief staleness can be missed in a store with slow writes.** A read that follows a write holds a worker, and so waits for that write for at most half of the time that makes a node suspect, which is 25 ms by default.
- **A step for the `current-leader` can begin up to 2 s late** if a node that was paused or cut off leads again, since [a deposed leader says the same](bugs/D-665-fault-after-a-short-kill-delays-the-next.md). A bug that needs the planned moment is then missed.
- **A node that is recreated after its agent restarts loses its System V shared memory,** so its disk counts as lost if it had a segment of over 64 bytes ([D-437](bugs/D-437-recreated-node-lacks-shared-memory.md)). A disk that was rolled back is detected, but a change to single files is not ([more](outages.md#what-is-left)).
- **On `ext4`, a full disk can go unnoticed** if a write through a mapping or `io_submit` fills it and a polled `io_uring` frees the space within 100 ms ([D-133](bugs/D-133-ext4-freed-through-io-uring.md)), or on a machine that can't trap its calls or [lacks tracepoints](bugs/D-223-direct-write-outgrows-ext4.md).
- **`faultline-verify` holds a key's whole order in memory, at 16 bytes an operation, if that needed a search of its whole history, or a second pass.** For group models and at-least-once
  queues it needs more room in `$TMPDIR` than the record takes.
- **A replaced attempt to archive a run is removed if it loses its manifest before a keeper has listed it,** since [an unfinished copy looks the same](bugs/D-243-copy-without-manifest-removed.md).
  If etcd has lost a run's entry, a fetch [can't name a copy on a machine that is away](bugs/D-242-fetch-without-entry.md), and if no keeper answers it [has no hashes](bugs/D-712-no-keeper-no-hashes.md) of the logs, or of the result of a run whose leader had not begun to archive it.
- **An early build's archive that was trimmed and then archived again** [does not show](bugs/D-713-unfinished-pass-without-its-record.md) whether its evidence had been collected in full.
- **On a fleet, a missing store program is found only when its node starts.**
- **A new controller forgets which machines were suspect,** so it may try a dead machine first. A suspicion lasts only 20 s, and is kept in memory.
- **A recorder checks its own files through the page cache,** so it does not test the medium.
- **Thread interleavings inside a recorder** are not part of [the record's simulation](record-replication.md#the-simulation).
