# J-71 A short segment that its restores excuse made the run invalid

Status: disproved.

A review of the journal found it. That reason is a shortfall since [V-1](V-1-fresh-cluster-erases-a-loss.md), so the segment's load does not count and the fresh cluster makes up for it.

`a_fresh_cluster_makes_up_for_a_segment_that_its_restores_excuse` passes with no change.
