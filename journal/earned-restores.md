# Evidence for restores, latency and takeovers

## A backup that lacked keys passed

The audit's `restore-partial` dropped three keys from a backup, and the load overwrote them before it read them.

| Option | Why not, or why |
| --- | --- |
| Read before every write | The restore can come between the two |
| Write each key once | A backup with an old version of a key would go untested |
| Announce the restore, and move to new keys (chosen, and the only one built) | It adds 500 ms to the time that each restore excuses |

A driver could hear too late, and a pass needed only one restore whose keys were all read. [That let a flaw pass](bugs/J-2-unchecked-restore-passes.md), so acknowledgements have replaced the 500 ms, and every restore must be read.
A write with no answer that was sent before the announcement is taken not to reach the restored store.
`restore-partial` then got a violation, and four other scenarios of restores their right verdicts, once each.

A write that a restore may drop could also vanish and return. Now one that any read saw after the restore is binding. The checker and the verifier agree with brute force on 50,000 histories with restores.

## Latency

Operations during a driver's lag were left out. So a quick store with lagging drivers had no sample, and a harmed segment with no sample was not judged.
Lag only adds to a latency, so now all operations can show that the limit was met, and only the prompt ones that it was missed. A harmed segment may have no more slow operations than a whole sample could.

## Three misses of real stores

- `etcd-lock` was wrongly `invalid`, for want of a takeover. Three more runs passed, with 8 to 23, so the cause is inferred: etcd extends every lease at each election. Now one holder always lets its lease expire, and the final reads wait for a takeover if the driver that reads that lock has seen none.
- `kafka-transactions` passed twice more, and brokers logged a skipped marker in both runs. That bug is known to fracture transactions. The first run's folder is gone, so it is only presumed to be the same.
- `zookeeper-session` is [explained elsewhere](one-judge.md#the-miss-of-zookeeper-session).
