# G-116 A script's fault that ended just before its backup counted, although the restore excused its losses

Status: fixed.

An independent test of the fixes of the faults found it. The plan's only kill ended 2.7 s before a restore of the same script, within `max_staleness`. It counted, though the restore excused all that it lost.

The fix of V-8 made an exception for a kind that a plan has only in scripts with a backup, and asked only that the fault began before the backup. Even a fault that did disturb the backup had all its own losses excused.

Such a fault counts only if it was in force as the backup began, and ended at least `max_staleness` before the restore. [The reads before the restore](W-31-restore-hides-other-losses.md) then show what it lost.

The tests are the last three cases of the golden `checks/restores.txt`, of which two had no reason about the kill without the fix.

Cost: a plan whose only fault of a kind lies closer to a restore is `invalid`. No read between the two is binding, so its losses can't be known.
