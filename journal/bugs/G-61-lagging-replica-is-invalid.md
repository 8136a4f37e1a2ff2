# G-61 The fix of G-1 made a lagging replica `invalid`

Status: fixed.

A test of the fix of [G-1](G-1-read-committed-replica-loses-everything.md) found it, on PostgreSQL with a standby that lags by 0.8 s. The first try of a final read gave up after 0.5 s. The second wrote another marker, and saw the first.

The checker held each node's read to every write that had been acknowledged before that read began, and so missed the second marker. A read now owes only the writes from before the marker that it shows.

`a_write_that_one_nodes_final_read_lacks_is_missing` has a second marker that the node has yet to apply.
