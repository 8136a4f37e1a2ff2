# D-240 A run forgot a store's crash and passed, after etcd was restored from a backup of a few seconds before

Status: fixed.

A snapshot of etcd was taken during a run. A node then crashed, and the run showed "1 store failure · can no longer pass". 8 s after the snapshot etcd was restored from it, within a few seconds. The run went on, and passed.

[F-10](F-10-etcd-restored.md) covered a restore that takes over 30 s, or whose backup is older than the run, so that the run's leases have ended. In a recent backup they are all alive, and the run's facts are those of the backup.
A lower revision is no reliable sign of a restore, since other writers soon take it past where it was.

Each agent now remembers the revision of each lease's last renewal, and the next renewal requires that the lease's heartbeat key is at least that new. Otherwise the agent revokes the lease.
A first version ended only that lease. After a rollback of 0.27 s, the nemesis had committed a crash and had lost no renewal, so it went on, and 1 run of 9 with such a rollback passed.
The agent now also writes a key that makes the sweeper end every lease from before. So the run's claim, its roles and its agents all lose their leases, and the run ends as one that died, which is never a pass.

The tests are `a_lease_ends_if_etcd_is_restored_from_before_its_last_renewal` and `one_lost_renewal_ends_every_lease_of_the_backup`, in `coordination/tests/fleet/failover.rs`.
Their controls are a restart that loses nothing, and a lease that was revoked.

A restore that loses no renewal in the whole fleet is [D-300](D-300-restore-between-renewals.md), whose fix replaced the revision for each lease with one for each agent.
The result of a run that is ended lacks the facts that etcd lost, such as the crash. Cost: one more comparison in each renewal, and no more calls.
