# J-37 A confirmed violation is withdrawn if a clock broke its limit and the record is lost

Status: open.

A review of the journal found it. After a clock breaks the drift limit, only the record can show whether a violation holds under causal bounds. Without it, every violation was withdrawn.

One part is fixed. A reply whose value is no payload is illegal at any time, so that violation stands. The test is `a_value_that_is_no_payload_outlives_the_record_whatever_the_clocks_did`, which failed without the fix.

Any other violation is still withdrawn, and the run is `incomplete`. To keep it, a checker would have to check each violated key again under causal bounds before it commits the witness. That has not been tried.
`known_bug_j_37_a_violation_that_holds_under_causal_bounds_outlives_the_record` is expected to fail.
