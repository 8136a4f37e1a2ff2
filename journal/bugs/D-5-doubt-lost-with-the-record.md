# D-5 A violation that rested on a broken clock was reported if the record was then lost

Status: fixed.

This was found by reading. A confirmed violation is kept in the coordination store, and [outlives the record](O-3-abandoned-violation.md). That a clock had broken the drift limit was only in the record.
So a run that lost its record restored violations that [its last check would have withdrawn](R-8-clock-stalls-and-catches-up.md).

A checker now commits that fact as soon as it reads the first contradiction, before it judges the operations that came with it. The verdict then restores nothing, and says how many violations it left out.

Cost: `facts.json` has `clocks_are_suspect`. A violation in the part of the record before a gap is still judged by the exchanges that can be read, so that the export and `faultline-verify` agree with the result.

Tests: `a_violation_is_not_restored_if_the_record_that_showed_a_stalled_clock_is_lost` in `analysis/tests/clocks.rs`, and `a_loss_under_a_clock_that_breaks_the_drift_limit_is_shown_as_it_is_exported` in `e2e::runs` for the fact.
