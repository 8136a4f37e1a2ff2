# B-607 A hunt that had announced a crash passed after a restore of etcd

Status: fixed.

An independent test of the fleet found it. etcd was restored from a backup that was made earlier in the hunt. The hunt went on from the old ledger, and the command that had printed the crash exited with 0.

A new coordinator took over any ledger, and the command believed the latest one that it read. The resumed hunt also used its runs' numbers again, and so replaced their archives.

- A command keeps the latest ledger that it has seen. If etcd has an older one, it cancels the hunt and concludes from its own.
- A coordinator ends a hunt that is older than the agents' mark of a restore. No agent writes that mark if all were restarted too, so a command also refuses to resume a hunt whose ledger lacks a run that the fleet has.
- Every command that concludes a hunt [adds the failures](B-606-hunt-forgets-a-cut-off-machines-failure.md) of the archived runs that the ledger lacks. So a later `fleet attach` has the finding too.

Tests: `as_root_a_hunts_finding_outlives_its_ledger`. The hunt's simulation checks at every commit that the ledger does not seem to go backwards, and that the loss of a finding would show.

Cost: a hunt does not survive a restore of etcd, as a run does not.
