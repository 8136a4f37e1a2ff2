# D-690 With a timeout longer than `ready.heal`, a correct store can be blamed while lost requests hold all of a driver's workers

Status: open.

A control for the fix of [D-601](D-601-hang-with-a-timeout-near-the-limit.md) found it, in a toy log store with a limit of 6 s. The requests that were in flight at a kill got no answer, and hung for 8 s. Of 8 runs, 2 ended as a `store-failure` and 1 as `invalid`, each with "no write of KEY succeeded".
In the one whose history was read, that key got no request at all between the kill and the end of the limit, while the store served another driver.

The likely cause is that the lost requests held all 12 workers of the key's driver, so that none was free to retry it. The keys of a driver with no success at all count as unlucky only if another driver finds the store overloaded (`report_of` in `controller/src/phases.rs`).

No fix has been tried. To excuse those keys whenever another driver has successes would also excuse a shard that really hangs, and holds the workers in the same way. A fix would keep a worker free for retries, or wait for the lost requests to end as D-601's does.
A `workload.timeout` well under `store.ready.heal`, as by default, frees the workers in time.

The test is `as_root_known_bug_d_690_a_store_is_not_blamed_while_lost_requests_hold_all_of_a_drivers_workers`. It depends on how many requests the kill catches, and often passes. The runs above also lost a topic's commits for 3 s, which the test leaves out.
