# D-700 A run can pass although a restart during the third pass of the final reads lost a key

Status: open.

A review of the fix of [D-603](D-603-restart-during-the-final-reads.md) found it. The keys are read at most three times (`MAX_PASSES` in `controller/src/final_reads.rs`). A store that exits as its plan expects in each of the three passes,
and at the third exit forgets a key that has just been read, passes. No client sees the loss, so the record is legal.

One fix was tried and undone. The nemesis counted its starts, and gave the count in its answer to `CollectExits`. The run was `invalid` if the count, or the nemesis, differed between the second pass and the third.
The time of the last start can't decide that: the nemesis computes its upper bound afresh for each answer, so the bound may grow with no new start.

With the count, the test below passed, and so did both tests of D-603. But a correct store lost its pass. It was the test's store without the loss: it exited as expected in each pass and kept every key, and the new rule was the only reason against its run.
The two stores give the same answers until the key is read a fourth time, so no rule that reads nothing more can tell them apart. More passes only move the gap.

What is left is a choice. With that rule, a store that is expected to exit more often than a pass takes could never pass. A higher `MAX_PASSES` would spare the stores that exit less often, and lengthen the final reads of the others.

Test: `as_root_known_bug_d_700_a_key_that_is_lost_in_the_third_pass_of_the_final_reads_rules_out_a_pass`.
