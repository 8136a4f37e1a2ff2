# W-58 A queue that holds a dead driver's deliveries is said to have lost them

Status: fixed.

- **Found by** a review of the known limits.
- **What it takes.** A driver's whole machine dies, so that nothing closes its connections. The store ties deliveries to a connection, and the client has no heartbeat. The built-in RabbitMQ adapter has one.
- **Cause.** The drain closes only the live drivers' consumers.
- **Fix.** If any driver has been replaced, each node resets its clients' connections before the drain, and again if a message is then missing (`controller/src/orphaned_connections.rs`). If that fails, as on a kernel without `CONFIG_INET_DIAG_DESTROY`, a missing message fails the drain and is not called lost.
- **Test.** `as_root_a_delivery_that_a_dead_driver_holds_is_not_called_lost`, a whole run in which the store hears nothing of the driver's death. It replaces the test of the open bug, which had a driver and no node.
- **Cost.** The live drivers and the nemesis reconnect. A store whose connections pass through a proxy on another node is freed only if the proxy passes the reset on.
