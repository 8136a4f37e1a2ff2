# D-90 The export of a run whose clock broke the drift limit could show a violation of a correct store

Status: fixed.

In the scenario `clock-wobbles` of `tests/promises`, one driver's clock gains 15 ms and loses them again every 3 s. The run counted the contradictions and was `unknown`, as it should be since [R-8](R-8-clock-stalls-and-catches-up.md).
But its export ordered operations against true time, by about 10 ms, and `faultline check` of the export exited with 1.

Only the run's last check widened operations to their causal bounds. `report::export` wrote each operation's ordinary bound.

The widening is now `record::SuspectClocks`, which the last check and all three formats of export use. A witness of such a run has the widened times too, so that it is still a copy of the export's lines.
`faultline-verify` accepts a witness with exactly those times, or with the recorded ones that an earlier version showed.

Costs: an export reads the record twice, since a contradiction may come at its very end. So does `faultline-verify`, if the result lists a violation. If a driver of such a run went 65 s without an exchange,
the export in Jepsen's format holds the whole history in memory.

Tests: `the_export_of_a_run_whose_clock_was_caught_stalling_convicts_nobody` and the two after it in `analysis/tests/clocks.rs`, with their controls, and
`a_loss_under_a_clock_that_breaks_the_drift_limit_is_shown_as_it_is_exported` in `e2e::runs`.
