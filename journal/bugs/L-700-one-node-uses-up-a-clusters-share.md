# L-700: Runs with one node used up a cluster's share of restarts and actions

Status: fixed.

In a hunt of `etcd-hunt.toml`, two runs with one node were followed by four with three or five. Those four had no episode of a restart or of maintenance among the 26 that they drew, although these families have about half of the weight.

A hunt's runs share one tally of their choices. A single node can draw only a few families, and gets through several times as many episodes as a cluster. So those families were always ahead of their share, and no cluster drew them.

Runs with one node now have a tally of their own. The test is `the_restarts_of_a_run_with_one_node_leave_a_cluster_its_own`, in `crates/run/nemesis/tests/search.rs`.
