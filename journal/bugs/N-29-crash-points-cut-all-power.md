# N-29 Crash points cut the power of more nodes than `power-loss` may

Status: fixed.

With `tune.power-loss.targets = ["minority"]`, drawn crash points still cut the power of every node. The draw asked only whether the plan had power
losses.

A drawn crash point on more nodes than those targets have now kills them instead. Drawn crash points and power losses that overlap are held to the
same limit together, when they are injected ([N-28](N-28-too-many-failing-disks.md)).

Test: `drawn_crash_points_cut_the_power_of_no_more_nodes_than_power_losses_may` in `crates/run/nemesis/tests`.
