# D-72 A node that froze while a driver had a backlog could hold every worker

Status: fixed.

`a_frozen_node_keeps_getting_requests_but_not_every_worker` failed once on a busy machine. Probes may occupy half of the workers, on top of the requests that a node was sent before its silence counted.
A driver that has fallen behind sends up to 250 ms of load at once, and the two together could take every worker. Until they timed out the other nodes got no writes, so the frozen node had less to be stale about.

A node may now hold at most seven eighths of the workers while the latest answer came from another node. A lane with nothing in flight is exempt, so hanging writes don't shut out reads. A node that is the only one to answer has no limit.

The tests are `a_node_that_freezes_as_a_backlog_is_sent_leaves_workers_for_the_others` and `the_only_node_that_answers_may_have_every_worker`.
The cost is two more lookups in a small map for each operation. A node at the limit gets no probes on its busy lanes until a request ends.
