# G-213 A saved disk's bit flip excuses any exit of that node in the later run

Status: open.

An independent test of the fix of [G-165](G-165-saved-disks-carry-the-testers-damage.md) found it. That fix caused it, by carrying the damage over with the excuse that it has within a run. So this is [W-9](W-9-unread-damage-excuses-a-crash.md) across two runs, and needs the same knowledge of whether the node read the damage. The fix was kept, since it ends a false blame of every store that checks its files. No fix has been tried.

[Its test](../../tests/known-bugs/connectors/known_bug_g_213_saved_flip_excuses_the_next_release.py) is expected to fail.
