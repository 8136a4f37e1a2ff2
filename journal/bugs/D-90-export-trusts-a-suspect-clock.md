# D-90 The export of a run whose clock broke the drift limit can show a violation of a correct store

Status: open.

In the scenario `clock-wobbles` of `tests/promises`, one driver's clock gains 15 ms and loses them again every 3 s. The run counts the contradictions and is `unknown`, as it should be since [R-8](R-8-clock-stalls-and-catches-up.md).
But its export orders operations against true time, by about 10 ms, and `faultline check` of the export exits with 1.

Only the run's last check widens operations to their causal bounds (`analysis/src/streaming/recheck/clocks.rs`). `report::export` writes each operation's ordinary bound, and nothing of the contradictions.

No fix has been tried. The export writes as it reads, and learns of a contradiction only at the end of a stream, so it needs a first pass. It can then widen each operation as that check does. The merge for Jepsen's format must
wait for the wider intervals, and a witness, which has the record's own times, would then differ from the export.

Test: `known_bug_d_90_the_export_of_a_run_whose_clock_was_caught_stalling_convicts_nobody` in `analysis/tests/clocks.rs`.
