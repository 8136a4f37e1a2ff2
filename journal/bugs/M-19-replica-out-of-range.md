# M-19 A replica number that the store does not have made every driver panic

Status: fixed.

A log adapter that numbered its three replicas from 1 made the drivers crash-loop with "index out of bounds", and the result gave no hint of the mistake. The reply to `open` was checked only for its length, and the workload then polled the nodes that it named.

Such a reply now makes the operation unknown, with an error that says to number the replicas from 0. The result lists that error. The test is `as_root_a_replica_that_the_store_does_not_have_is_reported`.
