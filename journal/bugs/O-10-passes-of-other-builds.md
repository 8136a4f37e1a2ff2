# O-10 "Passes since" counted the passes of other builds

Status: fixed.

The index grouped runs by their plan's name alone. With `--each`, a build that failed every time seemed to have stopped failing, because the other build passed after it. A run that died had no mark in
the trend, so "the latest" could be an earlier night's pass.

A pass now counts only if its variables are those of the run that last showed the failure. With variables that are drawn from a wide range, few passes count. A run with no verdict has its mark in the trend.

Test: `a_trend_counts_only_passes_with_the_same_variables_and_marks_a_run_that_died` in `report/tests/pages/content.rs`.
