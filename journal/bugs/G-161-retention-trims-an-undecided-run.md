# G-161 Retention deleted the record of an `unknown` run

Status: fixed.

An independent test of the operator's tools found it. `faultline check` with a larger limit had proved violations in that record.

Only an `invalid` reason has a class, so an undecided key was no suspicion to the agent. The fix and the test are [those of G-160](G-160-retention-trims-old-runs-that-died.md).

Cost: a run with an undecided key or a gap is never trimmed.
