# Y-306 A cancelled simulation gave a known loss a new signature

Status: fixed.

An independent tester found it. A plan listed `register/lost-write`, and a default `hunt --allow-known` exited with 1 for `register/stale-read`.

A hunt cancelled its last simulations when its last real run ended. A cancelled run has no final reads, and only those show that a missing value is lost.

If the plan or the `--against` build has a known lost write, stale read, reordering or false `empty`, the hunt now lets its simulations end. To take such a run's stale read for the known loss would have passed a true stale read. To run its seed again might not repeat the failure, since the corpus has changed by then.

With none of those known, a cancelled run may still call a loss a stale read. The verdict is then right, and the signature is not. So may a cancelled trial of a fleet's `hunt --shrink`.

Test: `the_last_simulations_are_cancelled_unless_final_reads_decide_whether_a_failure_is_known` in `hunt`.

Cost: such a hunt may end later, by up to one simulated run.
