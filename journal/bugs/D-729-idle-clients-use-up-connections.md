# D-729 The driver's idle clients used up a store's connections, and the store was blamed

Status: fixed.

A tester of the clients found it, with PostgreSQL's default limit of 100 connections and 80 workers. After a pause the check of readiness could not connect, and 3 runs of 3 ended as a `store-failure`.

The pool kept idle clients for reads and for writes apart, and never closed one of either kind to make room for the other. So a node could get twice as many connections as there were workers.

A worker that must connect now closes an idle client of the other kind, if the node would otherwise have more clients than the driver has workers. A store whose limit is below `workload.workers` can still be blamed, and [the plan's reference](../../docs/reference/plans.md) now says how many connections a node gets.

Cost: a node on which nearly every worker is waiting loses its idle clients of the other kind, which must connect again.

Test: `a_node_has_no_more_clients_than_there_are_workers_and_loses_none_below_that` in `driver/src/worker_pool.rs`, which fails with the limit taken out.
