# A-20 A fence was checked against one etcd member's own copy

Status: fixed.

etcd treats a transaction with no steps as a serializable read. On a lagging follower it called an acknowledged key absent in 82 of 100 tries. Fences and the owners of leases were checked with such transactions.

Each now has a read step, which makes it linearizable.

Test: `a_member_with_no_quorum_confirms_no_fence` in `coordination`.
