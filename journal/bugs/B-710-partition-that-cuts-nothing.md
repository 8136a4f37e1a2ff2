# B-710 A node was cut off from itself, and that was confirmed

Status: fixed.

An independent test of the faults found it. A script cut the `current-leader` off from a `follower`. In 2 seeds of 5 that follower was the one elected, `partition n3 | n3` was confirmed with no silent pair, and the run passed.

Validation sees one example binding, and the nemesis checked the sides of a cut only for an event's nodes.

A partition or a hold with no link is not injected. A required script is then retried, up to three times. The test is `a_cut_between_a_node_and_itself_is_not_injected_and_its_script_is_tried_again`, and each of 10 runs of the original plan cut a real link.

If that follower wins all four elections, which on three nodes should be about 1 run in 16, the run is `invalid` and says to name more nodes on that side. Binding the follower's role again was rejected, since other steps may have used it.
