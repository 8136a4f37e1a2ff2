# G-172 The fix of a broken backup could never be confirmed

Status: fixed.

An independent test of the operator's tools found it. The failure shrank to one restore that repeats. With `max_staleness = "3s"` those restores excused 82% of the load, so every run of the fixed store was `invalid`.

The schedule spaced only the restores that it drew. A shrunk plan's are the plan's own, and ran one after another.

An optional script that repeats waits before it takes a backup, if the plan has a restore. It waits until the backup has values to keep, and until as much time is unexcused as the last restore excused.
Spacing them in the shrunk plan, by `faults.quiet`, was rejected: that would also part a backup from its restore, and would not help a plan that was shrunk already.

Test: `restores_that_repeat_have_values_to_keep_and_leave_a_third_of_the_load_unexcused`, which failed before the fix.

Cost: such a plan makes fewer restores in a run, and its last wait may lengthen the load.
