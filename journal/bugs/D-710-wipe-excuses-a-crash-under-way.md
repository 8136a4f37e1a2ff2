# D-710 A power loss of a store that does not sync excuses a crash that was under way

Status: fixed.

This is what [D-621's fix](D-621-kill-during-an-exit.md) left, and a review of the code found it. No whole run has shown a crash under way.

The nemesis committed a wipe's excuse before it killed the node, so that a successor knew of it. Init dates an exit that is under way by that kill, so the excuse covered it, although the process never saw the empty disk. The run could then pass.
The window is the time that the process's memory takes to free, plus the time from the commit to the kill. A hardware exception is never excused.

A wipe, a bit flip and a truncation now kill the node, judge its exits, commit the excuse, and only then damage the disk, so no times are compared. A nemesis that is lost before the commit leaves a node that was only killed.
Cost: the damage comes one status call after the kill, and after the commit. If a node does not report its exits for 3 s, no disk is damaged and the fault is unconfirmed.

That order is not possible for a power loss, or a crash point that cuts the power, with `store.syncs = false`. One action both kills the node and damages its disk, so the excuse must still be committed first.
So init now reports each exit's `uptime`, the time since the node last lost power. That excuse covers an exit only if the node lost power after the excuse was written, and before the exit.
This also ends a wider case: a crash point that was armed, and had yet to fire, excused every exit of its node. A whole run showed that.

Three things keep a correct store from blame. A node that is created again counts as having lost power then, since its new init can't know. The uptime is shortened by 1%, for the drift of the node's clock.
And the excuse of a power loss is not dropped for those of later crash points, which may never fire.

Cost: one more field in init's protocol. A node that is created again while such a crash point is armed is excused as if it had fired.

Tests, in `nemesis/tests/excuses`, whose model dates the exit as init does: `damage_to_a_disk_does_not_excuse_a_crash_that_was_under_way` and `a_successor_excuses_an_exit_only_if_the_wipe_followed_its_kill`.
For a power loss they are `losing_unsynced_data_does_not_excuse_a_crash_that_was_under_way` and the four that follow it.
Init's part is tested by `as_root_an_exits_uptime_begins_at_the_last_power_loss_and_not_at_the_stores_start` in `sandbox/tests/faults/exits.rs`.
