# N-25 A downgrade that changed nothing was confirmed

Status: fixed.

A `downgrade` of a node that ran the first build restarted it with that build, and was confirmed. So a store that crashes at every real downgrade
passed.

Such a node is now upgraded first, and downgraded once the store is ready. Leaving it out would have made a correct store invalid whenever the
schedule drew the required downgrade before an upgrade of the same node. A group with one build never reaches a downgrade.

Test: `a_node_on_the_first_build_is_upgraded_so_that_it_can_be_downgraded` in `crates/run/nemesis/tests`.
