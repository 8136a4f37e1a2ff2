# D-710 A wipe excuses a crash that was under way at its kill

Status: open.

This is what [D-621's fix](D-621-kill-during-an-exit.md) leaves, and a review of the code found it. No whole run has shown it.

The nemesis commits a wipe's excuse before it kills the node, so that a successor knows of it. Init dates an exit that is under way by that kill, so the excuse covers it, although the process never saw the empty disk. The run can then pass.
The window is the time that the process's memory takes to free, plus the time from the commit to the kill. A bit flip and a truncation begin in the same way. A hardware exception is never excused.

No fix was built. An earlier date would be a guess, since Linux does not say when an exit began. Beginning the excuse after the kill would not do by itself: both times are known only within the clocks' skew, and an overlap excuses.
What is left to try is to have init say of each exit whether its process started after the disk was last damaged. That changes init's protocol, and must survive a node that is created again, or a correct store is blamed.

Test: `known_bug_d_710_a_wipe_does_not_excuse_a_crash_that_was_under_way` in `nemesis/tests/excuses`, whose model dates the exit as init does. Its control is `a_kill_does_not_excuse_a_crash_that_was_under_way`.
