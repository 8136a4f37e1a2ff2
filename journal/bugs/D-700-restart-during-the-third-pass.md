# D-700 A run can pass although a restart during the third pass of the final reads lost a key

Status: open.

A review of the fix of [D-603](D-603-restart-during-the-final-reads.md) found it. The keys are read at most three times (`MAX_PASSES` in `controller/src/final_reads.rs`). A store that exits as its plan expects in each of the three passes,
and at the third exit forgets a key that has just been read, passes. No client sees the loss, so the record is legal.

No fix has been tried. More passes only move the gap, so the run should be `invalid` if a node was started during the last pass. But the controller can't yet tell that exactly.
The nemesis computes its upper bound on the last start afresh for each answer, so the bound may grow with no new start, and a nemesis that has taken over gives the time of that. A run with fewer restarts could therefore be called invalid.

What is left: have the nemesis count its starts, and rule out a pass if the count grew during the last pass. A store that is expected to exit more often than a pass takes could then never pass.

Test: `as_root_known_bug_d_700_a_key_that_is_lost_in_the_third_pass_of_the_final_reads_rules_out_a_pass`.
