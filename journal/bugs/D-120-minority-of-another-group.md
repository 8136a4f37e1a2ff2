# D-120 A `minority` that was aimed at a small group could be all of that group

Status: fixed.

A store had groups of seven nodes and of three, and its plan allowed a power loss only of a minority. In the nemesis's simulation all three nodes of the small group lost power at once. A store that
relies on a majority staying up may then lose data, and would have been blamed.

When a kind had not reached a group, [the nemesis aimed it there](L-1-sidecar-confirms-a-kind.md). It drew the fault first, as a minority of any group that votes, and only then bound it to the group that lacked it.

The fault is now drawn for that group, so a minority or a majority is of that group's size. The test is `a_minority_that_is_aimed_at_a_group_is_a_minority_of_that_group` in `nemesis/tests/reach`.
