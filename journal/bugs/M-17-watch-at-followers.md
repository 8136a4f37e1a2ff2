# M-17 Watches went to followers of a store in which only the leader serves, and the run was `invalid`

Status: fixed.

With 5 or 7 nodes the result was "watch succeeded 168 of 1,150 times". A client that stays at one node drew it among all nodes, and a final read opened a watch at every node.

With `serves = "leader"`, such a client now goes to the leader for `leader_share` of the draws, as other requests do, and a final read opens one watch. That also covers the sessions of weak reads and the members of consumer groups.

The test is `as_root_watches_go_to_the_leader_if_only_it_serves`.
