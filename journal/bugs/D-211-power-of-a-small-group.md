# D-211 Crash points and joined faults cut the power of a majority of a small group, in a plan that allowed only a minority

Status: fixed.

A store had groups of seven nodes and of three, with `tune.power-loss.targets = ["minority"]`. In the nemesis's simulation two nodes of the small group lost power at once. A store that relies on a majority staying up would have been blamed for what it lost.

The limit of [N-29](N-29-crash-points-cut-all-power.md) was a minority of the largest group, wherever the fault fell. And with `faults.overlap`, a minority that was drawn for one group could join another fault, and be bound to any nodes, as in [D-120](D-120-minority-of-another-group.md).

A drawn crash point now cuts the power only if every group that votes could take that, and faults that overlap are counted for each group. A kind whose named targets have a minority or a majority joins no other fault in a store with several groups. Others may still join it.

Cost: in such a store more crash points only kill.

The test is `no_drawn_faults_cut_the_power_of_more_than_a_minority_of_a_small_group` in `nemesis/tests/reach`.
