# D-692 A correct store can be blamed if a blocked driver is freed within the last round trip of `ready.heal`

Status: open.

The fix of [D-690](D-690-lost-requests-hold-every-worker.md) leaves this case. Its simulation showed it when the nemesis was replaced 10 s after the fault, so that the successor's limit of 6 s ended just as the lost requests did.
It needs no failover. A correct toy store lost the requests of a pause of 2 s, which hung for 8.5 s, and then answered each request in 0.8 s. With a limit of 6 s, the run ended as a `store-failure`. If they hung for 9 s, it was `invalid`.

A driver counts as blocked only if it has sent nothing since the recovery window began (`is_blocked` in `nemesis/src/observe/traffic.rs`). One that is freed just before the limit ends has sent a request, so the store is blamed although it has had no time to answer.

No fix has been tried. One would need the time of the driver's first request in the window, and would begin the limit anew if that came late.
A `workload.timeout` well under `store.ready.heal`, as by default, frees the workers in time.

The tests are `known_bug_d_692_a_store_is_not_blamed_if_a_driver_is_freed_as_the_limit_ends` and `known_bug_d_692_a_store_is_not_blamed_if_a_driver_is_freed_as_a_successors_limit_ends`, in `nemesis/tests/blocked_drivers`.
