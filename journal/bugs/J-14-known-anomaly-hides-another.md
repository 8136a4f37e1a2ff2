# J-14 A known anomaly excuses another in the same reply, and a second bug with the same anomaly

Status: open.

A review of the journal found it.

The second can't be fixed. Two bugs that serve the same stale read leave the same history.

The first is open, and no fix has been tried. A list that is read as `[2, 1, 1]` has a duplicate and is out of order, and is listed for one of them. The search waives the whole reply, and the key counts as searched.
`known_bug_j_14_a_duplicate_hides_no_disorder_in_the_same_list` is expected to fail.
