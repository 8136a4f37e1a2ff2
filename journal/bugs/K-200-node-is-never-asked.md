# K-200 A node that no request went to made a correct store `invalid`

Status: fixed.

Runs of the default `log`, `watch` and `weak-reads` models on 15 nodes with 3 replicas ended with "no operation succeeded on n6". On 9 nodes it struck about once in 80 episodes.

A group model's calls went only to the shards of its few groups in use, and every member owes an answer after each heal. Nothing asked the others, not even while the drivers probed.

Drivers now ask for the [obligations](../obligations.md) that the load has not met, with an extra group for a shard that has none in use. A node whose shards hold none of the plan's keys owes nothing.

Tests: `as_root_a_node_outside_the_groups_in_use_is_asked`, and `bench/false-alarms`, which now draws 3 to 15 nodes.
