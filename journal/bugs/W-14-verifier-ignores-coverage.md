# W-14 The verifier confirms a forged pass of a run that was invalid for its coverage

Status: fixed.

A review of the design found it.

The faults are fixed. `faultline-verify` refuses a pass if the last attempt at any fault lacks a probe's confirmation, if a listed kind has no confirmed fault, or if a script never ran (`verifier/src/faults.rs`).
The test is `the_verifier_confirms_no_pass_without_the_plans_faults`, which failed without the fix.

The load's length and its kinds of operation are fixed. For a run of one segment, the verifier refuses a pass if the load was shorter than planned, or if a kind of operation that the plan's `mix` or its group model requires never succeeded (`verifier/src/load.rs`).
The test is `the_verifier_confirms_no_pass_without_the_plans_operations`.

The verifier now also checks the run's [obligations](../obligations.md), its share of successes, its rate and its skew limit (`verifier/src/load.rs`). Three of those depend on which time counts. In place of a second copy of the rules on incidents, it takes each operation in doubtful time in the way that favours the run, so it can confirm a near miss and never refuses an earned pass.

It still trusts the record's decoder, the checker's counts of whole groups, and the journal on the targets, shapes and groups of faults.

Tests: `the_verifier_confirms_no_pass_beyond_the_plans_skew_limit`, `the_verifier_confirms_no_pass_below_the_plans_share_of_successes`, and `verifier/src/load/tests.rs`.
