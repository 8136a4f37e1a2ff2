# R-2 A pause of the reference clock's machine blamed a correct lock store

Status: fixed.

A suspended machine's monotonic clock does not count the pause. When that happened to the reference for 1 s, every lease that spanned it looked 1 s shorter, and a correct store got `early-expiry`.
A log's `retention` is a duration too, and had the same flaw.

The timeline is sound for the order of events, but the checkers also used it for durations. The drivers had recorded the contradiction, and it was only printed.

Each stream's summary now lists the intervals in which the timeline fell behind its driver's clock, and by how much. When violated keys are checked again, as in [R-8](R-8-clock-stalls-and-catches-up.md), that time is added back.
A key that is then legal is unknown, so the run does not pass. An early expiry elsewhere in the run is still reported.

Cost: each driver that sees a stall adds it, so a lease that spans one is given the benefit of the doubt several times over.

Test: `time_that_the_reference_did_not_count_does_not_shorten_a_lease` in `analysis/tests/clocks.rs`, with its control.

A driver's clock that always runs fast looks like a timeline that always stalls, and the time that was added back hid a register's stale reads even on home keys. It is now added only in group models, since no other
model has a duration. Test: `a_home_key_convicts_a_brief_stale_read_under_a_clock_that_is_always_fast`.
