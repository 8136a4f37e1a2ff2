# D-765 A store that limits its connections can be blamed if several drivers each keep spare clients

Status: open.

A tester of [D-729's fix](D-729-idle-clients-use-up-connections.md) found it. With 80 workers and no limit on the rate, a run has 8 drivers, and each keeps 4 spare clients. That is 112 connections, so a correct PostgreSQL with its default of 100 got a `store-failure` in 2 runs of 2.
It passes with 60 workers, with the default rate, or with `max_connections = 300`.

Three fixes of D-729 were built, and this is what the last leaves. What is left to try is to share the 4 spare clients among the drivers. That needs a check of what is still caught, since the first fix hid real stale reads by taking a driver's last reader.

Test: `known_bug_d_765_80_workers_of_8_drivers_stay_within_100_connections` in `driver/src/worker_pool.rs`. It shows the pools, and not a whole run.
