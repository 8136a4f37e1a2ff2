# J-33 If all agents share one archive directory, one damaged file is lost for good

Status: fixed.

A review of the journal listed it, also as W-40. A copy's path depends only on its run and its attempt, so such a directory [held one](D-542-shared-directory-counted-as-second-copy.md), and the machines then pruned their own files.

When a keeper checks its copy's contents, it asks whether the other keepers see a file that it has just made. If all that answer do, it makes or repairs a second copy in `.spare`, within the first. Every machine has that check made before it prunes, and a keeper repeats it daily, so runs that were archived earlier get a spare too.
A reader falls back on the spare for a file that is good nowhere else, which is also how the first copy is repaired. Retention trims both.

A second attempt beside the first was the other option. The entry, the sweep and the adoption of runs would each have had to know of it. A folder within the copy is swept and deleted with it, and earlier builds ignore it.

Tests: those in the archive's `simulation/shared_directory.rs`.

Cost: such a directory takes twice the space, as two directories do. If it has no room for the spare, the keeper warns, and the machines still prune. The loss of the whole directory still loses the run.

The review also noted that an agent of an early build still deletes from such a directory. No later build can change that: upgrade the agent.
