# B-206 The restart after a disk fault began the recovery limit again

Status: fixed.

An independent test of the verdict found it. A store was read-only after a disk error until it was restarted, and passed a limit of 4 s with a recovery of 6.3 s. Each recovery window was measured alone.

A recovery goes on through such restarts, and the run is a `store-failure`. The test is "The restart after a disk fault does not begin the limit again", in the golden `availability/objectives.txt`.
The cost is that the nemesis's wait before the restart counts, which is at least a quarter of `ready.heal`. It counted before too, if it was over the limit by itself.
