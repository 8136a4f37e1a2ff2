# D-248 The report of a `log` or `watch` pass said "no stale read", although those models allow any lag

Status: fixed.

[O-4](O-4-report-overclaims.md) took that sentence from the models that have a level. `log` and `watch` have none, and in both a read may lag by any amount.

The pass of a run of any group model now claims only that model's promises. The test is `a_pass_claims_only_what_its_level_promises`, in `report/tests/pages/content.rs`.
