# X-217 Recoveries that ran side by side were not timed

Status: fixed.

- **Found by** an independent tester. A sharded store passed `objectives.recovery = "1s"` with a recovery of 2.8 s in its own result.
- **Cause.** Episodes on different shards overlap, and only a heal that leaves no fault in force opens a window.
- **Fix.** A plan that limits the time to recover runs one episode at a time. Timing each episode by its own nodes could not blame the store, since another episode's fault may be what delays it.
- **Tests.** `no_episodes_overlap_if_each_recovery_must_be_timed`.
- **Cost and limits.** Such a plan loses what [running side by side](../side-by-side.md) gains. A node that restarts while its own episode has other faults in force is still timed only from the last heal.
