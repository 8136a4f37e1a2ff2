# D-415 An overloaded store is blamed if no request at all succeeds for a whole limit, however few were tried

Status: fixed.

This is what [D-340's fix](D-340-overload-in-bursts.md) leaves. Its own end-to-end test found it, in 1 run of 12 on saturated cores. The store served for 120 ms in each 1.5 s, and the starved drivers sent about 10 requests a second of the 200 planned.
For 4 s none of about 50 requests met a burst, and the verdict was `store-failure`, "no write succeeded". The run should have been `invalid`.

A driver that had had no success in the last `store.ready.heal` had nothing to compare its failures with, and if no driver had, the store counted as dead.

**The first fix.** Such a driver now looks at the limit before its last success (`Baseline::explains_silence`). It leaves out the longest run of failures there, which may be due to a fault. If a tenth or more of the other requests failed,
and the failures of the last limit are too few to put chance below one in a million, the store may be overloaded. The run can't pass, and the nemesis waits for up to one more limit, as in D-340.
After 1.75 limits with no success the store is dead however few were tried, so a store that is dead or hangs is still blamed within that wait.

The test is `a_few_failures_with_no_success_may_be_overload_if_most_failed_before` in `driver`. The control is `a_silent_store_is_blamed_after_many_tries_or_a_longer_time_or_if_it_failed_only_in_one_outage`.

Cost: a store that failed many requests, and then hangs, may be blamed up to 0.75 limits later. If it serves again in that time, the run is `invalid` and no store failure.

That needs earlier failures among successes. The stores of D-340 become overloaded only when they restart, so if a starved driver's first 50 requests all missed the bursts, the store looked just like one that is dead,
and was blamed. The same held after 1.75 limits with no success.

Asking for a fixed number of tries was rejected. A store that hangs gets few tries too, and one that hangs for over a limit and then recovers would no longer be blamed.

**The second fix.** If no request at all has succeeded, the nemesis now puts off the blame (`judge_silence`). It withholds it only if the store serves within one more limit, and then, throughout the second limit after that success,
some driver sees over half of its requests fail and no node, key or kind of request is down. The first limit after the success shows nothing, since the drivers still remember the silence.
The stores of D-340 fail 74% to 95% of their requests. The usual threshold of a tenth would have excused every hang of a store that always refuses some requests.
The journal has a reason against a pass meanwhile, so a run that ends in that wait is `invalid`. For one that loses its nemesis, see [D-615](D-615-failover-while-blame-is-put-off.md).

The test is `a_store_that_serves_in_bursts_is_not_blamed_if_the_first_requests_missed_them`, in `nemesis/tests/overload`. The controls are the other two tests there, in which the store is dead, recovers at once, slowly or in part, or dies again.

Cost: a store that is ready and serves nothing is blamed one limit later. One that serves again in that time is blamed one limit after it does, and at most two. `Availability` and `Overload` have a new field.

A store that serves none of its requests for two limits, or for another whole limit after its first success, is still blamed. It has answered exactly as a dead one does, and a wait of any length has such a case.
The final reads are [D-610](D-610-final-read-misses-bursts.md).
