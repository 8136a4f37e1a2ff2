# C-9 A key that only its final read or drain finds unreadable ends invalid, and not as a store failure

Status: open.

After a restart one queue refused everything, or one queue or register refused only reads. The run was invalid when its drain or final reads failed, and passed if the queue came back after three times `ready.heal`.

There were two causes. Drivers tracked only the keys whose writes failed. And a driver with no recent success was taken to be cut off, so its keys were ignored, although it has no success either if its only home key is dead.

Drivers now track reads and dequeues in a second list. A driver that has had no success connects to the nodes by TCP, and its keys count if a node accepts. A refusal was not used as that proof,
since an adapter reports a failed connection in the same way.

Tests: `as_root_a_register_that_can_no_longer_be_read_is_a_store_failure`, `as_root_a_queue_that_refuses_dequeues_is_a_store_failure` and `as_root_a_drivers_only_queue_that_returns_late_is_a_store_failure`.
The cost is up to 20 retried reads a second from each driver while reads fail.

What is left is a key that the load does not read after the fault, and a group model's reads. The controller makes every failed final read or drain a problem of the tester, so such a run is invalid, and never passes.
To blame the store it must first show that the driver was running and could reach the node, and wait out `ready.heal`. That has not been tried.
The test is `as_root_known_bug_c_9_a_register_that_only_its_final_read_finds_unreadable_is_a_store_failure`.
