# D-725 The copy of a recorder that was cut off at the seal was not replaced

Status: fixed.

The audit found it, in `lan-end` with seed 12, and its tester then showed it in 1 run of 3. The verdict was right and no record was lost. But the record had one reachable copy until it was archived, and the result said that it had been kept on one machine.

The seal had 5 s to restore copies, counted from before its first survey of the recorders, which waits 5 s for a silent one. That time now counts from the end of the first survey.

Cost: such a seal takes one more survey, or about 5 s longer.

Test: `the_copy_of_a_recorder_that_is_cut_off_at_the_seal_is_replaced` in the recorder's simulation, which failed without the fix.
