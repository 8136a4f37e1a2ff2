# G-213 A saved disk's bit flip excuses any exit of that node in the later run

Status: fixed.

- **Found by** an independent test of the fix of [G-165](G-165-saved-disks-carry-the-testers-damage.md). A run flipped a bit in a file that the store never reads. In the next run that node aborted for another reason, and the run passed.
- **Cause.** That fix carried the damage over with the excuse that it has within a run, so this was [W-9](W-9-unread-damage-excuses-a-crash.md) across two runs.
- **Fix.** If all of a disk's damage is unread when it is saved, the archive lists those files in `config/.faultline-unread-damage`. The later run's init takes the list, and watches the files as in W-9.
- **What keeps its excuse.** A disk with no list: an earlier version saved it, or its store had opened a damaged file, and may have copied the damage anywhere.
- **Test.** The last run of `as_root_a_store_may_find_the_damage_that_an_earlier_run_left_on_its_disk`. The finder's script no longer shows the bug.
