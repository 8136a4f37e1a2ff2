# W-58 A queue that holds a dead driver's deliveries is said to have lost them

Status: open.

- **Found by** a review of the known limits.
- **What it takes.** A driver's whole machine dies, so that nothing closes its connections. The store ties deliveries to a connection, and the client has no heartbeat. The built-in RabbitMQ adapter has one.
- **Cause.** The drain closes only the live drivers' consumers.
- **What is left to try.** Resetting the dead driver's connections in each node before the drain. No fix has been tried.
- **Test.** `known_bug_w_58_a_delivery_that_a_dead_driver_holds_is_not_called_lost` is expected to fail. It shows that the drain ends while the message is held. No whole run has shown it.
