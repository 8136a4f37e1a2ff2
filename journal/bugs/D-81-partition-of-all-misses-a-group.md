# D-81 With two groups that serve, `tune.partition.targets = ["all"]` could make a correct store's run invalid

Status: fixed.

A store had four replicas and a proxy. Its run was invalid: "no node of the group replicas met the planned partition". The rule is [L-1](L-1-sidecar-confirms-a-kind.md)'s.

A partition of all nodes cuts all but one from the last, and a partition's victims are its smaller side. When the nemesis aimed it at a group, it bound that group's nodes first. So the node that was left over, and was the only victim, was of another group.
The same could happen whenever the target was the larger side, as with `majority`.

A fault that is aimed at a group now has the node that is bound first among its victims (`nemesis/src/schedule/draw.rs`). Its shape and its sizes stay as they were drawn.

The tests, in `nemesis/tests/reach`, are `a_partition_of_all_nodes_reaches_every_group`, `a_partition_reaches_every_group_whatever_its_target_and_shape`, and `a_kind_reaches_a_proxy_whatever_its_named_target`, which tries 15 kinds with every target.
No other kind missed a group, but [the size of a minority](D-120-minority-of-another-group.md) had a like mistake.
