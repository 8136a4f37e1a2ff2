# D-729 The driver's idle clients used up a store's connections, and the store was blamed

Status: fixed.

A tester of the clients found it, with PostgreSQL's default limit of 100 connections and 80 workers. After a pause the check of readiness could not connect, and 3 runs of 3 ended as a `store-failure`.

The pool kept idle clients for reads and for writes apart, and never closed one of either kind to make room for the other. So a node could get twice as many connections as there were workers.

Once a node has as many clients as the driver has workers, a worker that finds none of its kind now takes an idle one of the other kind. It always leaves 4, so a node gets at most 4 more than that from each driver.
[D-765](D-765-spare-clients-of-many-drivers.md) shares those 4 among the drivers. [The plan's reference](../../docs/reference/plans.md) says how many a node gets.

Testers broke two earlier fixes. The first closed a surplus client at once, and was worse than the bug. A busy driver reconnected all the time, so that a correct PostgreSQL missed `min_rate`. With 2 workers ZooKeeper's stale reads passed, since the only read session was closed.
The second closed those that had been idle for 5 s, which a driver with no limit on its rate never has.

Cost: while every worker is busy at one node, writes that time out there can use up all but 4 of its idle readers.

Test: `a_node_gets_only_a_few_more_clients_than_there_are_workers_and_none_is_closed` in `driver/src/worker_pool.rs`, which failed without the fix.
