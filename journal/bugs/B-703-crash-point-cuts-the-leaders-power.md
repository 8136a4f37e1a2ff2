# B-703 Drawn crash points cut the power of a leader that the plan spared

Status: fixed.

An independent test of the faults found it. With `tune.power-loss.targets = ["follower"]`, a store whose leader syncs in the background was blamed for a lost write in 8 runs of 8 of one seed.

A drawn crash point kept to the number of nodes that may lose power, but not to their role or location, which are known only once it is bound.

At injection, the nemesis asks whether a drawn power loss could fall on those nodes, and otherwise the crash point only kills. Where the answer depends on who leads, the power is cut only in an episode with no other step, since another could move the leadership while the trigger is armed. So such plans get fewer power cuts at crash points. The test is `a_drawn_crash_point_cuts_the_power_only_of_a_role_that_may_lose_it`.
