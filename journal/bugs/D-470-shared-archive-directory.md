# D-470 Agents that shared one archive directory deleted every archived run

Status: fixed.

A tester of the fleet found it, with no fault at all. Eight agents had the same `--archive`, as with a network mount. After `--keep` every machine pruned the run, and then an agent that was no keeper logged `removed an unused copy`. Nothing of the run was left, and `fleet runs` still listed it as archived.

That agent saw the committed attempt in its directory, and took it for a copy of its own that nobody needed. Both keepers said that theirs was whole, of the same files.

Before a sweep removes the committed attempt, the agent now makes an empty file beside it, and asks every keeper for that file. It goes on only if each says that it has none. A save also asks the second machine whether it already sees the first keeper's manifest, and if so prefers any machine that does not. No format or request has changed, so existing archives stay as they are.

An owner's mark in the directory, with a subfolder for each other agent, was considered and not built. A machine that was renamed, or that lost its data folder, would have lost sight of its own archive.

Tests: `a_directory_that_every_machine_shares_keeps_the_run` and `the_second_copy_goes_to_another_directory_if_any_machine_has_one`, in the archive's simulation.

Cost: one more request for each save, and up to 63 offers and reads if all machines share. A spare copy stays while any keeper is silent. If all machines share, the run has one copy, so a damaged file can't be restored. An agent of an earlier build still deletes from a shared directory, until it is upgraded.
