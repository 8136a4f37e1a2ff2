# K-601 The loss of the leader during an owed restart in the final reads made the run invalid

Status: fixed.

This was one of the three suspicions of J-75.

- **Cause.** The leader commits that the final reads were given up, asks for the restart that a disk fault has earned, and then clears that fact. A successor found it standing.
- **Fix.** The fact has a time, and a later `RestartedAfterDiskFault` event clears it.
- **Test.** `final_reads_that_needed_an_owed_restart_are_not_held_against_the_next_controller`. Its control, with no restart, is `final_reads_that_were_given_up_rule_out_a_pass_although_they_succeed_for_the_next_controller`.

The second suspicion was that the loss of a node's machine after its last final read costs the pass. It did not, in 30 seeds of `a_run_passes_although_a_nodes_machine_is_lost_after_its_last_final_read`.
`limits.md` said the same of a machine that is out at the start or in the final reads. The controller's simulation passes through both, with a fresh cluster if need be, so that line was out of date.
