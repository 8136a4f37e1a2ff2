# D-73 A store that recovered gets a store failure if one driver's client never reconnects

Status: open.

After a restart of the store, the adapter in one of two drivers raised an error at every operation, as a client library with a closed pool does. The store served the other driver. The verdict was `store-failure`,
"no read of k2 succeeded", where it used to be `invalid`.

The cause is [C-9's fix](C-9-dead-queue.md). A driver with no success now counts as working if a node accepts its TCP connection, which says nothing of its client. That fix is kept, since without it a dead queue could pass.

Such a driver should have to succeed with another driver's key, or another driver should have to fail with its key. Neither has been tried.
The test is `as_root_known_bug_d_73_one_drivers_wedged_client_is_no_store_failure`.
