# M-305 Untraced failures of NATS 2.10.23 and of a simulated etcd

Status: not a bug, as far as new runs show. The original runs were not kept.

**etcd.** A simulated `etcd-all.toml` had a member that never restarted after read errors. It recurred in the first run of a hunt with only `disk-error` and `kill`, and [is etcd's](../../examples/findings.md#etcd-discards-its-snapshots-after-read-errors).

**NATS.** Two runs of `nats-hunt.toml` with 2.10.23 had failed soon after the adapters got actions, so `purge` or `edit` might have deleted what the run then missed. Simulated hunts with `operator=maintains` lost writes in five runs that were read:

| Run | Actions before the loss | What preceded it |
| --- | --- | --- |
| A log, with one damaged disk allowed | None | A wipe, and crashes |
| A log, with `sync_interval: always` | None | Kills, power losses and a full disk. A send was acknowledged with offset 0 |
| Two more such logs | Only `transfer-leader`, which deletes nothing | Crash points. The same acknowledgement with offset 0 |
| A queue, with `sync_interval: always` | `purge` and `edit`, over 40 s before the two witnesses were enqueued | A failed write and a full disk on all three nodes |

So that release loses writes with no action. The run that had failed at a start did not recur.
