# R-7 A drift that turned during a gap between exchanges gave a false violation

Status: fixed.

The drivers' clocks drifted at 5,000 ppm, the reference was 1 ms away, and it was frozen for 2 s across the moment when the drift changed sign. A correct store got `violation`.

The drift limit was tested only between neighbouring exchanges. In 100 ms that drift is less than a round trip, so a clock at 25 times the limit was never caught.

Each exchange is now compared with the earlier ones that bound the offset most tightly, however old (`clock/src/drift.rs`). That catches this clock within half a second, and then the fix of
[R-8](R-8-clock-stalls-and-catches-up.md) applies. The times that operations get are unchanged, so old records read as before. `contradictions` can be higher than it was.

Test: `a_drift_that_turns_while_the_reference_is_out_of_reach_convicts_nobody` in `analysis/tests/clocks.rs`.
