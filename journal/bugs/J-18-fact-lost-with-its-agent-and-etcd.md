# J-18 A fact that a restore of etcd dropped is not missed if its agent is lost too

Status: cannot be fixed.

A review of the journal found it. W-39 is the same.

A driver crashes, its agent commits that, etcd is restored from a backup of just before, and that agent's machine is lost. If any other agent wrote since the backup, [its marker](D-300-restore-between-renewals.md) ends the run.
Otherwise etcd and every machine that is left are exactly as if that machine had been lost a moment before the crash, and etcd had only restarted. A run must survive that, so no rule on what is left can refuse one and pass the other.

The backup must be under 0.6 s old, since each role renews its lease that often.

An independent review agreed for a copy of etcd's disk. After a restore from a snapshot, a Raft term or index that has gone back might show it. That is untried, and is among [the leads](open.md).
