# W-31 A restore hid what other faults had lost since its backup

Status: fixed.

A review of the design found it. This file is about the half of that report which concerns restores.

A toy store lost a retired key at a kill between a backup and its restore. Nothing read that key again before the restore, which excused the loss. With one more kill outside that time, the run could pass.

Before a driver acknowledges a restore, it reads every key that it has used since the last one, at every replica (`driver/src/restores.rs`). The restore excuses none of those reads.
A drawn restore waits for `max_staleness` after the last episode, so the reads are binding for every write that met a fault.

| Option | Why not |
| --- | --- |
| Settled reads before each restore | They wait for `converges_within`, 10 s by default, and the writes of that time are excused too |
| Have the drivers wait for `max_staleness` before they read | A script's restore would come that much later than it is written |

Only the chosen design was built. A fault between a backup and its restore still does not count for its kind.

The test is `as_root_a_loss_between_a_backup_and_its_restore_is_a_violation`, whose run was only `invalid` without the fix.

Cost: a restore begins up to 3 s later. The reads take their turns at the plan's rate, newest key first, and those that don't fit in that time are left out.
