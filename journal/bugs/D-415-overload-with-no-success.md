# D-415 An overloaded store is blamed if no request at all succeeds for a whole limit, however few were tried

Status: open.

This is what [D-340's fix](D-340-overload-in-bursts.md) leaves. Its own end-to-end test found it, in 1 run of 12 on saturated cores. The store served for 120 ms in each 1.5 s, and the starved drivers sent about 10 requests a second of the 200 planned.
For 4 s none of about 50 requests met a burst, and the verdict was `store-failure`, "no write succeeded". The run should have been `invalid`.

A driver that had had no success in the last `store.ready.heal` had nothing to compare its failures with, and if no driver had, the store counted as dead.

**What is fixed.** Such a driver now looks at the limit before its last success (`Baseline::explains_silence`). It leaves out the longest run of failures there, which may be due to a fault. If a tenth or more of the other requests failed,
and the failures of the last limit are too few to put chance below one in a million, the store may be overloaded. The run can't pass, and the nemesis waits for up to one more limit, as in D-340.
After 1.75 limits with no success the store is dead however few were tried, so a store that is dead or hangs is still blamed within that wait.

The test is `a_few_failures_with_no_success_may_be_overload_if_most_failed_before` in `driver`. The control is `a_silent_store_is_blamed_after_many_tries_or_a_longer_time_or_if_it_failed_only_in_one_outage`.

Cost: a store that failed many requests, and then hangs, may be blamed up to 0.75 limits later. If it serves again in that time, the run is `invalid` and no store failure.

**What is left.** That needs earlier failures among successes. The stores of D-340 become overloaded only when they restart, so if a starved driver's first 50 requests all miss the bursts, the store looks just like one that is dead,
and is blamed. The same holds after 1.75 limits with no success. The final reads also still take their requests to be independent. No run passes by it.

Asking for a fixed number of tries was rejected. A store that hangs gets few tries too, and one that hangs for over a limit and then recovers would no longer be blamed. The nemesis could instead put off the blame
for one more limit, and withhold it only if the store then serves and still fails many requests. That has not been tried.

The two `as_root_known_bug_d_415_` tests run the stores of D-340, and fail only now and then, on a starved machine.
