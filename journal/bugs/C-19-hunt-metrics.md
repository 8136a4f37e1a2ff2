# C-19 A hunt that had found a violation served `faultline_can_pass 1`

Status: fixed.

The metrics covered only the runs under way, so they forgot a failed run when it was replaced. A batch's did the same, and a hunt's never had a store failure or a run that could no longer pass.

`cli/src/run/metrics.rs` now adds the violated keys, the store failures and the reasons of every finished run to what it shows, for a batch and for a hunt. A hunt's own problems count too.

Test: `the_metrics_of_a_hunt_keep_the_failures_of_its_finished_runs` in `e2e/tests/tools/hunt.rs`.
