# D-690 With a timeout longer than `ready.heal`, a correct store can be blamed while lost requests hold all of a driver's workers

Status: fixed.

A control for the fix of [D-601](D-601-hang-with-a-timeout-near-the-limit.md) found it, in a toy log store with a limit of 6 s. The requests that were in flight at a kill got no answer, and hung for 8 s. Of 8 runs, 2 ended as a `store-failure` and 1 as `invalid`, each with "no write of KEY succeeded".
In the one whose history was read, that key got no request at all between the kill and the end of the limit, while the store served another driver.

The lost requests held all 12 workers of the key's driver, so none was free to retry it. A few lost requests can do the same, if the other workers all wait for a probe of their lanes. A driver with no success takes no failure for chance, so its key counted as down. If every driver was held, the store was blamed for serving no write.

The controller now reports when the driver of each waiting key last sent a request. If that was before the recovery window began, and the timeout is at least the limit, the store was never asked. The nemesis then journals that the run can't pass, waits for up to one timeout until the driver sends again, and begins the limit anew.
A store that misses that limit is blamed. So is one on which a request hangs that was sent in the window, and one that fails another driver's key.

The run is `invalid`, and not a pass, because a shard that really hung for those seconds looks the same. Keeping a worker free for retries was not tried: a retry that is sent during the fault can be lost too.

The tests are in `nemesis/tests/blocked_drivers`. End to end they are `as_root_a_store_is_not_blamed_while_lost_requests_hold_all_of_a_drivers_workers`, its twin for every worker, and the control `as_root_a_store_that_still_hangs_once_the_lost_requests_have_ended_is_a_store_failure`.
They replace the known-bug test, which depended on how many requests a kill caught. A pause catches them all.

Cost: in such a plan, the blame for a store that hangs from the fault onwards comes up to one timeout and one limit later. If it recovers by then, the run is `invalid` where it was a `store-failure`. The same holds for a single hung shard if the nemesis is replaced during the wait.
A driver that is freed within the last round trip of the limit has sent a request, which needed [another fix](D-692-driver-freed-as-the-limit-ends.md). So did a driver with only some of its lanes held up ([D-694](D-694-no-probe-within-the-limit.md)). The report to the nemesis has a new field.
