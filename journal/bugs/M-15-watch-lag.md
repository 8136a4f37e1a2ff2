# M-15 A correct store whose watches lagged by over 2 s was `invalid`

Status: fixed.

The result was "27 keys had no final read from every replica". A replay gave up after 2 s of silence, whatever `final_reads_timeout` was, and each new try waited for a new marker.

After the last heal a replay now waits until the phase ends, and polls its nodes in turn, so that a silent one does not hold up the others. During the load a try still ends after 2 s, and the next keeps its marker.

The test is `as_root_watches_may_lag_by_seconds`. `as_root_a_node_whose_watches_only_replay_is_invalid` is its control.
