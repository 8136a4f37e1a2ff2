# D-692 A correct store can be blamed if a blocked driver is freed within the last round trip of `ready.heal`

Status: fixed.

The fix of [D-690](D-690-lost-requests-hold-every-worker.md) left this case. Its simulation showed it when the nemesis was replaced 10 s after the fault, so that the successor's limit of 6 s ended just as the lost requests did.
It needs no failover. A correct toy store lost the requests of a pause of 2 s, which hung for 8.5 s, and then answered each request in 0.8 s. With a limit of 6 s, the run ended as a `store-failure`. If they hung for 9 s, it was `invalid`.

A driver counted as blocked only if it had sent nothing since the recovery window began. One that was freed just before the limit ended had sent a request, so the store was blamed although it had had no time to answer.

The nemesis now keeps the gaps between a driver's requests while others hang. If one covers the heal and over a tenth of the limit, a missed limit makes the run `invalid`, and the store is blamed only if it misses another (`was_blocked` in `nemesis/src/observe/traffic.rs`).
So a store that is blamed has had at least nine tenths of its limit.

Cost: if `workload.timeout` is at least `ready.heal`, a store that recovers in its second limit after such a gap gives `invalid` and not `store-failure`.

The tests are `a_store_is_not_blamed_if_a_driver_is_freed_as_the_limit_ends` and `a_store_is_not_blamed_if_a_driver_is_freed_as_a_successors_limit_ends`, in `nemesis/tests/blocked_drivers`, which failed without the fix. Three beside them keep the blame where it is due.

A tester of the fix showed the same blame with a timeout of 5.9 s and a limit of 6 s. A gap now counts if the timeout is over half of the limit, and the cost applies from there on. The test is `a_timeout_that_is_just_under_the_limit_can_free_a_driver_too_late`.
