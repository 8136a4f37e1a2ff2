# J-37 A confirmed violation was withdrawn if a clock broke its limit and the record was lost

Status: fixed.

- **Found by** a review of the journal.
- **Cause.** After a clock breaks the drift limit, a violation counts only if it holds under causal bounds. Only the last analysis checked that, so without the record every violation was withdrawn but that of a damaged value.
- **Fix.** A checker that has seen such a clock reads its violated keys again under causal bounds, and commits those that hold, marked `under_causal_bounds`. They stand without the record.
- **Why not before the first commit.** That needs a reading of the record, which takes minutes late in a night, in every run with a violation. The violation would be in no store meanwhile. A run whose clocks keep the limit now pays nothing.
- **What remains.** The record can still be lost between the contradiction and the end of that reading. A key over `key_memory` is not read again, as in the last analysis.
- **Tests.** `a_violation_outlives_the_record_exactly_if_it_holds_under_causal_bounds` and `a_run_with_a_suspect_clock_saves_the_violations_that_hold_under_causal_bounds`. The first replaces the test of the open bug,
  which gave the checker no chance to see the clock. It also requires that a violation which needs the clocks is still withdrawn.
