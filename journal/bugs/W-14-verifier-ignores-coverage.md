# W-14 The verifier confirms a forged pass of a run that was invalid for its coverage

Status: open.

A review of the design found it.

The faults are fixed. `faultline-verify` refuses a pass if the last attempt at any fault lacks a probe's confirmation, if a listed kind has no confirmed fault, or if a script never ran (`verifier/src/faults.rs`).
The test is `the_verifier_confirms_no_pass_without_the_plans_faults`, which failed without the fix.

The load's length and its kinds of operation are fixed. For a run of one segment, the verifier refuses a pass if the load was shorter than planned, or if a kind of operation that the plan's `mix` or its group model requires never succeeded (`verifier/src/load.rs`).
The test is `the_verifier_confirms_no_pass_without_the_plans_operations`.

No fix has been tried for the rest. The verifier does not check the rate, the share of successes, the skew limit, or the targets, shapes and groups of faults, which `faultline check` does. Most of those depend on which time counts, and so would need a second copy of the rules on incidents.
It reads the record with the checker's decoder, so one bug there could fool both. `known_bug_w_14_the_verifier_confirms_no_pass_beyond_the_plans_skew_limit` is expected to fail.
