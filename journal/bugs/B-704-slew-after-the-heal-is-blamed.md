# B-704 A clock that was still slow after its heal got a store blamed

Status: fixed.

An independent test of the faults found it. After a `clock-rate` of +50% the clock runs at half speed to pay back its lead, and the limits were judged meanwhile. A store that needs 3 s of its 5 s got a
`no-recovery`, and one with writes of 30 ms missed a limit of 50 ms.

The nemesis waits for a steep slew before it opens the recovery window (`nemesis/src/episode/slew.rs`). The test is `a_recovery_begins_only_once_a_steep_slew_is_over`.
The whole wait hid slow recoveries, so [G-91](G-91-slew-hides-a-slow-recovery.md) shortened it. Such an episode takes longer, and `timing.longest_recovery_s` includes the wait.

That left the slews of up to 10%, one of which follows a clock that ran over 50% fast for up to nine times as long as its fault. To wait before each recovery in that time would cost 3.3 s an episode at the default limit.
So the verdict works out each node's slews from the journal, and times `ready.heal` and `objectives.recovery` by the slowest clock (`verdict/src/availability/slews.rs`).
The test is `availability/slews.txt` in `verdict/tests/golden`.

That left `objectives.latency` in such a long slew: a store within 11% of that limit could still miss it. To leave those requests out was tried, and [hid real misses](G-201-gentle-slew-hides-slow-requests.md).
So the checkers count, for each tick, the slow requests that are in time by a clock that is 10% slow, and those of a gentle slew meet the limit (`analysis/src/streaming/latencies.rs`). A driver does not take such a request for a stall.
The test is `a_request_that_is_in_time_by_a_slewing_clock_is_not_blamed`.

All these allowances are for the whole store, and can't be narrower. A node with a true clock may be waiting for the slow node's election timeout or heartbeat, and a black box does not say which.

Each new test was seen to fail with the fix taken out.
