# W-14 The verifier confirms a forged pass of a run that was invalid for its coverage

Status: open.

A review of the design found it.

The faults are fixed. `faultline-verify` refuses a pass if the last attempt at any fault lacks a probe's confirmation, if a listed kind has no confirmed fault, or if a script never ran (`verifier/src/faults.rs`).
The test is `the_verifier_confirms_no_pass_without_the_plans_faults`, which failed without the fix.

No fix has been tried for the rest. The verifier does not check the load, the share of successes, or the targets, shapes and groups of faults, which `faultline check` does. It reads the record with the checker's decoder, so one bug there could fool both.
`known_bug_w_14_the_verifier_confirms_no_pass_without_the_plans_operations` is expected to fail.
