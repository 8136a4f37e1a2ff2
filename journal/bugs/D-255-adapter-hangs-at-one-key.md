# D-255 An adapter that hung at one key got a healthy store a store failure

Status: fixed.

After a restart of the store, a client never returned from any call for `k1`, and served the other keys. With `store.ready.heal = "4s"` the run was a `store-failure`: no write of `k1` had succeeded.

[C-12](C-12-adapter-crash-blames-store.md) withdraws a missed recovery if a client failed in the second half of the wait. This program was never silent, and is killed as hung only 10 s after a timeout, which a limit of under 22 s can miss.
The driver did report the unanswered operation, but that rule left such reports out. It now counts them.

Test: `a_missed_recovery_is_not_the_stores_if_a_client_hung_in_one_operation_through_the_wait` in `verdict/tests/clients.rs`, with its controls.

Cost: as for C-12, a store that hangs gets `invalid` if its adapter ignores `timeout_ms`, now also with a short limit. A client that answers every call, but only after the timeout, still looks like a slow store.
