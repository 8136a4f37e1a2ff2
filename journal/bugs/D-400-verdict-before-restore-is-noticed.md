# D-400 A run at its end could pass before any agent had noticed that etcd was restored from a backup

Status: fixed.

A review of the code found it, during the fix of [D-300](D-300-restore-between-renewals.md). No whole run has shown it.
An agent notices a lost commit only at its next write, and the sweeper may need seconds more to end the leases. A controller whose own agent had lost nothing could meanwhile read the backup's facts, which lack a crash, and save a pass.

Before the verdict of a run on a fleet, the controller now has each of the run's agents renew the run's claim, which is a write. It then reads the facts, and renews its own lease, which fails if any agent has noticed a restore.
An agent that does not answer within 5 s counts as lost, as it does for the other questions before the verdict. A run must survive the loss of a machine, so the verdict goes ahead without it.
The same holds for one that answers with an error: an agent retries its write for as long as etcd may only be unavailable, so an error says that it has lost etcd or the run's claim.

The test is `no_verdict_comes_before_every_agent_has_looked_for_a_restore_of_etcd`, in the controller's simulation, whose agents are models. Cost: one write to etcd for each machine of a run, and one more.
