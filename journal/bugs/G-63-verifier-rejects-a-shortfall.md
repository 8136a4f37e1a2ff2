# G-63 The verifier rejected a pass whose replaced cluster had a shortfall

Status: fixed.

A test of the fix of V-1 found it, and so did an existing test. A later segment had begun to make up for all of an earlier one's shortfalls, and the verifier still let it drop only one reason.

The verifier now counts only the reasons that are no shortfall (`verifier/src/segments.rs`). `as_root_a_run_passes_through_two_fresh_clusters` failed without that whenever its first segment was short of load.
