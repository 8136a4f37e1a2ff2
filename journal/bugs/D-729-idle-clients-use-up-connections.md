# D-729 The driver's idle clients used up a store's connections, and the store was blamed

Status: fixed.

A tester of the clients found it, with PostgreSQL's default limit of 100 connections and 80 workers. After a pause the check of readiness could not connect, and 3 runs of 3 ended as a `store-failure`.

The pool kept idle clients for reads and for writes apart, and never closed one of either kind to make room for the other. So a node could get twice as many connections as there were workers.

While a node has more clients than the driver has workers, the pool now closes those that have been idle for 5 s. It always leaves 4 readers and 4 writers.
A store whose limit is below the connections that are in use can still be blamed, and so can one whose `store.ready.heal` ends within those 5 s. [The plan's reference](../../docs/reference/plans.md) says how many a node gets.

A first fix closed a surplus client at once, and a tester showed that it was worse than the bug. A busy driver reconnected all the time, so that a correct PostgreSQL missed `min_rate`. With 2 workers ZooKeeper's stale reads passed, since the only read session was closed.

Cost: after a burst, the next one may have to connect again.

Test: `a_nodes_surplus_clients_are_closed_once_they_have_long_been_idle_but_for_a_few` in `driver/src/worker_pool.rs`.
