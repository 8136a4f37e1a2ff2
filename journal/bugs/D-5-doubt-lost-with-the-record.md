# D-5 A violation that rested on a broken clock was reported if the record was then lost

Status: fixed.

This was found by reading. A confirmed violation is kept in the coordination store, and [outlives the record](O-3-abandoned-violation.md). That a clock had broken the drift limit was only in the record.
So a run that lost its record restored violations that [its last check would have withdrawn](R-8-clock-stalls-and-catches-up.md).

A checker now commits that fact as soon as it reads the first contradiction, before it judges the operations that came with it. The verdict then restores nothing, and says how many violations it left out.

That left two cases. A local run whose agent died kept its violations in the command's memory, but not the fact. And a violation before a gap was judged under the narrow bounds if every contradiction
came after the gap. The command now keeps the fact too, and the verdict withdraws such a violation.

Cost: `facts.json` has `clocks_are_suspect`. A real violation before a gap is withdrawn too if only the lost part of the record had a contradiction. The run is `incomplete` either way.

Tests: `a_violation_is_not_restored_if_the_record_that_showed_a_stalled_clock_is_lost` in `analysis/tests/clocks.rs`, and `a_loss_under_a_clock_that_breaks_the_drift_limit_is_shown_as_it_is_exported` in `e2e::runs` for the fact.
Beside those are `a_violation_under_narrow_bounds_is_withdrawn_if_only_the_lost_part_of_the_record_showed_a_stalled_clock` and `a_run_that_loses_its_coordination_store_keeps_its_doubt_of_the_clocks`.
