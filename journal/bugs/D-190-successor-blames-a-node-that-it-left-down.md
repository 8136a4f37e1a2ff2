# D-190 A nemesis that took over during the final reads blamed the store for a node that it had left down

Status: fixed.

A node was paused from outside, or stopped as it may after a disk error, while the final reads were made. If the nemesis had been replaced by then, the run ended with a store failure for a key that could not be read.

A successor revives no node until it is told to begin or to finish. Since [D-180](D-180-successor-ignores-final-reads.md) the request to judge a key tells it to finish. So it revived the node, then found no fault left, and
blamed the store for the time in which the node had been down.

It now looks first. If a node is down or a fault is left, it heals that, and the reads begin again with a whole limit.

Cost: such a node stays down for `final_reads_timeout` and one limit, so the run may be `invalid` for an answer that came late.

The test is `a_node_that_a_successor_left_down_in_the_final_reads_is_revived_and_the_limit_begins_again` in `nemesis/tests/recoveries`.
