# D-300 A run can forget a store's crash, if the fleet's etcd is restored from a backup that it took under 0.6 s before it stopped

Status: open.

[D-240's fix](D-240-pass-after-etcd-restore.md) notices a restore by a lease renewal that it lost. If no lease in the fleet was renewed between the backup and etcd's stop, nothing notices, and a fact that was committed in that time is lost.
Each role renews every 0.6 s, so the backup is at most that old, and usually under 0.1 s. No whole run has shown this since that fix.

No fix has been built. An agent could remember the revision of its last commit as it does that of a renewal, if each commit also wrote a key of the agent's own. That would double the keys that a commit writes.

The test is `known_bug_d_300_a_lease_ends_if_etcd_loses_only_a_commit_since_its_last_renewal`.
