# D-531 An agent that alone noticed a restore of etcd, and late, ended every new run

Status: fixed.

A tester of the fleet found it, in [D-300's fix](D-300-restore-between-renewals.md). One agent was frozen while the others were stopped, etcd was restored, and they were started again. When it resumed, a new run that did not use it ended as `incomplete`.
The restarted agents had lost no write, so none had reported the restore. The late one then did, which ended every lease so far.

An agent now reports a restore only if a lease is left that is as old as its last surviving write. Its own lease is one of those. If that has ended, so have its roles, and it is like an agent that died while etcd was away.

The test is `an_agent_that_alone_notices_a_restore_late_ends_no_later_lease` in `coordination/tests/fleet/failover.rs`.

Cost: one read for each agent that notices a restore. An agent that returns while a lease of the backup has yet to expire still ends the runs that have begun since.
