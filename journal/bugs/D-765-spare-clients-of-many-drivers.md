# D-765 A store that limits its connections could be blamed if several drivers each kept spare clients

Status: fixed.

A tester of [D-729's fix](D-729-idle-clients-use-up-connections.md) found it. With 80 workers and no limit on the rate, a run has 8 drivers, and each keeps 4 spare clients. That is 112 connections, so a correct PostgreSQL with its default of 100 got a `store-failure` in 2 runs of 2.
It passes with 60 workers, with the default rate, or with `max_connections = 300`.

The drivers now share the 4 spare clients, and each keeps at least one, since D-729's first fix hid real stale reads by taking a driver's last reader. That makes 88 connections.
A store that allows fewer than the workers need is no longer blamed either: see [A-2](A-2-idle-clients-lock-out-the-probe.md).

Cost: while all of a driver's workers are busy at one node, writes that time out there can use up all but one of its idle readers.

Test: `eighty_workers_of_8_drivers_stay_within_100_connections` in `driver/src/worker_pool.rs`. It shows the pools, and not a whole run.
