# D-73 A store that recovered got a store failure if one driver's client never reconnected

Status: fixed.

After a restart of the store, the adapter in one of two drivers raised an error at every operation, as a client library with a closed pool does. The store served the other driver. The verdict was `store-failure`, "no read of k2 succeeded".
Since [C-9's fix](C-9-dead-queue.md) a driver with no success counts as working if a node accepts its TCP connection, which says nothing of its client.

A driver that has had only failures for a quarter of `ready.heal` now stops reusing its clients, and has an adapter's program started a second time. The second copy is replaced after each further quarter, so within its limit the store
has failed with 3 fresh ones. The run now passes.

The old copy keeps half of the clients until one of the two succeeds. Ending it would blame a correct store whose adapter is slow to start and was restarted just before the limit.
A copy that loses is kept until it has answered its operations, so that a hang at a damaged reply is still reported.
Trying another driver's key would not work where every key is a home key, and would leave the driver broken for the rest of the run.

The test is `as_root_one_drivers_wedged_client_is_no_store_failure`, and its control is `as_root_a_key_that_new_clients_fail_at_too_is_a_store_failure`.

Cost: during a long outage each driver runs two copies of an adapter's program, and makes a connection for each request.
