# D-240 A run forgot a store's crash and passed, after etcd was restored from a backup of a few seconds before

Status: fixed.

A snapshot of etcd was taken during a run. A node then crashed, and the run showed "1 store failure · can no longer pass". 8 s after the snapshot etcd was restored from it, within a few seconds. The run went on, and passed.

[F-10](F-10-etcd-restored.md) covered a restore that takes over 30 s, or whose backup is older than the run, so that the run's leases have ended. In a recent backup they are all alive, and the run's facts are those of the backup.
A lower revision is no reliable sign of a restore, since other writers soon take it past where it was.

Each agent now remembers the revision of each lease's last renewal, and the next renewal requires that the lease's heartbeat key is at least that new. Otherwise the agent revokes the lease.
So the run's claim, its roles and its agents all lose their leases at their next renewal, and the run ends as one that died, which is never a pass.

The test is `a_lease_ends_if_etcd_is_restored_from_before_its_last_renewal`, in `coordination/tests/fleet/failover.rs`. Its control is a restart that loses nothing.

A restore that loses none of a run's renewals is not noticed. Each role renews every 0.6 s, and each claim every 2.5 s. Cost: one more comparison in each renewal, and no more calls.
