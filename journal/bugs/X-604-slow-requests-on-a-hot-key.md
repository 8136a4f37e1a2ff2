# X-604 A few slow requests stalled the live check of a hot key

Status: fixed.

An independent tester found it. One request in 1,000 on one register took 4 s, and succeeded. A load of 20 s at 40,000 op/s then cost the checker 163 s of CPU, where its export was checked in 0.7 s. A FIFO queue that is often empty did the same.

No part of a key's order is final after the start of a request that is still open, so the window held 160,000 operations. It was searched again for every 512 arrivals.

A long window of any model is now searched when it has doubled, or when the requests that were open at its last search have ended ([the design](../hot-keys.md)). The same two loads cost a debug build 3 s and 5 s, where it checks their exports in 1.4 s. With requests of 25 s, a load of 50 s took 15 s and 574 MiB.

Tests, in `analysis/src/streaming/shard/tests.rs`: `slow_requests_on_a_hot_key_have_each_operation_searched_only_a_few_times`, `following_and_checking_whole_agree_behind_slow_requests` and `a_violation_behind_a_slow_request_is_found_without_another_arrival`.

Cost: a violation in a window of over 64 operations is found later, by up to the time of the slowest request. Behind a deep backlog that is never found empty, it waits until the window has doubled, where it waited for a quarter more. Memory still grows with the rate times the slowest request.
