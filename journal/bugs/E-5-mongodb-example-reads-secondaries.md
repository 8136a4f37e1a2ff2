# E-5 The MongoDB example read at secondaries

Status: fixed.

A review of what we assume of other systems found it. With `writes=1 reads=local` the example had stale reads with no fault, although its plan says that they come at a failover.
Over a direct connection, a secondary answers any read that is not linearizable.

The client now fails such a read unless its driver takes the node for the primary.

Test: `test_mongodb_makes_no_local_read_at_a_secondary`.

Cost: none.
