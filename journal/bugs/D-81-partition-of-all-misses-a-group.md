# D-81 With two groups that serve, `tune.partition.targets = ["all"]` can make a correct store's run invalid

Status: open.

A store had four replicas and a proxy. Its run was invalid: "no node of the group replicas met the planned partition". The rule is [L-1](L-1-sidecar-confirms-a-kind.md)'s.

A partition of all nodes cuts all but one from the last, and a partition's victims are its smaller side. When the nemesis aims it at a group, it binds that group's nodes first. So the node that is left over, and is the only victim, is of another group.

`known_bug_d_81_a_partition_of_all_nodes_reaches_every_group` in `nemesis/tests/reach` shows it. No fix has been tried. The nemesis should bind the smaller side to the group. Until then, the target `one` makes the same cut.
