# G-22 Three reference stores that shared nothing passed as one cluster

Status: fixed.

An independent test of the clients found it. Each node took itself for the only one. The adapter trusts the members that the store names, so n2 and n3 got no request and no final read.

A correct store may leave a node out of every group, so that alone can't be refused. If there is such a node, `prepare` now writes a key at a member, and the store is not ready while that node says that the key is absent.

Test: `a_node_that_is_in_no_group_must_see_the_members_writes` in `adapters`.

Cost: each check of readiness also asks for the groups. A node that is in no group still gets no load, so its forwarding is not tested.
