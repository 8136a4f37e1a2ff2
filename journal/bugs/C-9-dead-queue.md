# C-9 A dead queue or key ended invalid, and one that returned late passed

Status: fixed.

After a restart one queue refused everything, or one queue or register refused only reads. The run was invalid when its drain or final reads failed, and passed if the queue came back after three times `ready.heal`.

There were two causes. Drivers tracked only the keys whose writes failed. And a driver with no recent success was taken to be cut off, so its keys were ignored, although it has no success either if its only home key is dead.

Drivers now track reads and dequeues in a second list. A driver that has had no success connects to the nodes by TCP, and its keys count if a node accepts. A refusal was not used as that proof,
since an adapter reports a failed connection in the same way.

Tests: `as_root_a_register_that_can_no_longer_be_read_is_a_store_failure`, `as_root_a_queue_that_refuses_dequeues_is_a_store_failure` and `as_root_a_drivers_only_queue_that_returns_late_is_a_store_failure`.
The cost is up to 20 retried reads a second from each driver while reads fail.
