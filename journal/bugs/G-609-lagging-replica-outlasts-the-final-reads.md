# G-609 A replica that lagged by 2 s made a long run `invalid`

Status: fixed.

An independent test of the group models found it at `serializable`, with 450 groups for 10 workers. The reason said that final reads did not show 410 acknowledged writes.

A try at a final read gives up on its marker after 0.5 s, and the group goes to the back of the queue. So no group finished until every group had had its first try, and that took longer than `final_reads_timeout`. `weak-reads` had the same flaw.

The first try in which a node answers without the marker now counts as progress, once for each group. A written marker does not count, since a node that hangs would then be awaited for one request timeout in each group.
The cost: a replica that answers and never catches up is awaited for 0.5 s, or 1 s under `weak-reads`, for each group that a worker has, before the timeout begins.

Tests: `transactions_may_lag_in_more_groups_than_can_be_tried_within_the_timeout` and `weak_reads_may_lag_in_more_keys_than_can_be_tried_within_the_timeout`.

The finder's case passed with 762 groups. An earlier run of it, on an overloaded machine, was `invalid` since one group's read at n3 waited 30.8 s to succeed. The likely cause is that a read which times out is tried again only at its group's next turn, which may come after `store.ready.heal`.
