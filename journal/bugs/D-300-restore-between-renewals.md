# D-300 A run could forget a store's crash, if the fleet's etcd was restored from a backup that it took under 0.6 s before it stopped

Status: fixed.

[D-240's fix](D-240-pass-after-etcd-restore.md) noticed a restore by a lease renewal that it lost. If no lease in the fleet was renewed between the backup and etcd's stop, nothing noticed, and a fact that was committed in that time was lost.
Each role renews every 0.6 s, so the backup was at most that old, and usually under 0.1 s. No whole run has shown this since that fix.

Each write of an agent, whether a commit, a grant or a renewal, now also rewrites a key of the agent's own, its *marker*, and requires that the marker is as new as the agent's last acknowledged write left it
(`coordination/src/store/etcd/marker.rs`). That replaces the revision that was remembered for each lease. An agent whose marker is older writes the key that ends every earlier lease, and no agent renews such a lease from then on.
It does not if that key is newer than its marker, or if its marker is gone: the leases that it served have then ended already, and an agent that returns after hours must not end new runs.
A reply counts as unknown if the agent has made a new connection since the request, because a write on that connection may have hidden the loss. No test forces that race.

An agent that dies while etcd is away notices nothing. Its roles die with it, and a new nemesis judges again each exit that the journal lacks, since the node keeps them.

The tests are `a_lease_ends_if_etcd_loses_only_a_commit_since_its_last_renewal`, `once_a_lost_commit_is_noticed_no_agent_renews_a_lease_of_the_backup` and `an_agent_that_notices_a_restore_late_ends_no_later_lease`,
in `coordination/tests/fleet/failover.rs`. [D-400](D-400-verdict-before-restore-is-noticed.md) keeps a verdict from coming before the restore is noticed.

Cost: each write has one more key and one more comparison, and a renewal two reads, with no more calls. Each process of an agent leaves a marker in etcd, which the sweeper deletes 10 million revisions after its last write.
