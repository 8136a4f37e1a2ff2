# D-696 The test of a short partition could miss its stale read by chance

Status: fixed.

`as_root_fault_met_control` in `e2e/tests/cheats/faults.rs` got a pass once on a busy host, where it expects a violation. A run of the whole suite found it.

The test was wrong, and the verdict was right. Its store served a stale read only if n5, while cut off for 1.2 s, was asked for a key that it had cached and that had been overwritten since.
The record shows 28 requests to n5 in the cut, of which 8 were reads. All 8 were of write-once keys that n5 had never read, and all 28 were answered `UNKNOWN`. So the store gave no wrong answer.

Now the load has one key, and n5 answers that it is empty while cut off, so each read that reaches n5 in the cut is a violation. The cut, the timeout, the rate, the seed and the expected verdicts are unchanged.
`as_root_a_fault_that_no_request_met_does_not_count` shares the plan, and had the same chance whenever the fault was tried again.

A reviewer approved the replacement, and found that the twin, old or new, passes without the rule that it is named for: its freeze makes the nemesis wait, so the cut usually comes after the thaw.
The nemesis's half of that rule has a simulation. The verdict's half now has `a_fault_during_which_no_request_was_outstanding_rules_out_a_pass`.
