# D-700 A run could pass although a restart during the third pass of the final reads lost a key

Status: fixed.

A review of the fix of [D-603](D-603-restart-during-the-final-reads.md) found it. The keys are read at most three times (`MAX_PASSES` in `controller/src/final_reads.rs`). A store that exits as its plan expects in each of the three passes,
and at the third exit forgets a key that has just been read, passed. No client sees the loss, so the record is legal.

The nemesis now counts its starts, and gives the count in its answer to `CollectExits`. The run is `invalid` if the count, or the nemesis, differs between the second pass and the third.
The time of the last start can't decide that: the nemesis computes its upper bound afresh for each answer, so the bound may grow with no new start.

The test is `as_root_a_key_that_is_lost_in_the_third_pass_of_the_final_reads_rules_out_a_pass`.

Cost: a correct store that exits as its plan expects in each of the three passes is `invalid` too. The two stores give the same answers until the key is read a fourth time, and more passes would only move the gap.
