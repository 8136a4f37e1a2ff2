# D-740 The first network fault could cut off, for good, a node that broadcasts or multicasts

Status: fixed.

Repeated runs of the tests on a busy machine found it. `as_root_partition_drops_multicast` once ran into its limit of 240 s. From the moment of its partition, four of the five nodes
could be reached by nobody. The partition was never confirmed and the agent reported a network failure, so the run could not pass and did not find the store's stale reads.

The first rule adds the relay's tap to the bridge, and later requests turn off the new port's learning and flooding. Meanwhile the bridge could flood a node's frame to the tap, and the relay wrote it back.
The bridge then learned that the node was behind the tap. Learning moves even a static entry, and nothing moved it back.

Each endpoint's entry is now sticky, so only the sandbox can move it. That needs Linux 4.20, and costs nothing. A broadcast that is sent in that moment may still arrive twice, as UDP allows.

The test is `a_node_that_broadcasts_while_the_first_rule_is_set_stays_reachable` in `sandbox`. It makes 40 attempts at the race. Without the fix it failed 8 times of 8, and with it 0 of 24.
