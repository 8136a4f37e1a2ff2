# D-710 A power loss of a store that does not sync excuses a crash that was under way

Status: open.

This is what [D-621's fix](D-621-kill-during-an-exit.md) leaves, and a review of the code found it. No whole run has shown it. It is fixed for a wipe, a bit flip and a truncation.

The nemesis committed a wipe's excuse before it killed the node, so that a successor knew of it. Init dates an exit that is under way by that kill, so the excuse covered it, although the process never saw the empty disk. The run could then pass.
The window is the time that the process's memory takes to free, plus the time from the commit to the kill. A hardware exception is never excused.

Those three faults now kill the node, judge its exits, commit the excuse, and only then damage the disk, so no times are compared. A nemesis that is lost before the commit leaves a node that was only killed.
Cost: the damage comes one status call after the kill, and after the commit. If a node does not report its exits for 3 s, no disk is damaged and the fault is unconfirmed.

That order is not possible for a power loss, or a crash point that cuts the power, with `store.syncs = false`. One action both kills the node and damages its disk, so the excuse must still be committed first.
What is left to try is to have init say of each exit whether its process started after the disk was last damaged. That changes init's protocol, and must survive a node that is created again, or a correct store is blamed.

Tests, in `nemesis/tests/excuses`, whose model dates the exit as init does: `damage_to_a_disk_does_not_excuse_a_crash_that_was_under_way` and `a_successor_excuses_an_exit_only_if_the_wipe_followed_its_kill`.
`known_bug_d_710_losing_unsynced_data_does_not_excuse_a_crash_that_was_under_way` shows what is open.
