# G-312 Drawn crash points killed nodes that `tune.kill` spared

Status: fixed.

An independent test of the faults found it by reading. With `tune.kill.targets = ["follower"]`, a drawn crash point still killed every node, so a store that keeps its data in memory could be blamed.

A crash point with no targets of its own takes those of `kill`. The search aims them by other means too, so each is checked at injection, with the episode's earlier kills, and is given up if no kill could fall there.
To leave `kill` out of `"all"` does not leave crash points out: they are a kind of their own, as power losses are.

The test is `a_drawn_crash_point_kills_only_nodes_that_a_kill_may` in `nemesis`. Such plans get fewer crash points.

Each new test was seen to fail with the fix taken out.
