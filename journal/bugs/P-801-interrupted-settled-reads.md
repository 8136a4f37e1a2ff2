# P-801 Settled reads that the loss of the nemesis interrupted were not repeated

Status: fixed.

- **Found by** the audit's cheat `settled/diverged-without-nemesis`.
- **How it showed.** The nemesis died during a settled period, which was given up. The next kill repaired the diverged replica, and the run passed.
- **Cause.** The lost period counted against the share of the load that settled reads may take, so no other was allowed.
- **Fix.** A period that was given up is repeated at once, whatever the share, and the nemesis stays held meanwhile.
- **Later.** A lost driver took its suspects with it, and a new controller did not know of a period that its predecessor began. Each driver now reports its suspects, with what another needs to judge them, and the controller gives those of a lost one to the first driver. A period is in the record from its beginning, and a successor repeats one that was not completed.
- **Limit.** A suspect that is under 2 s old is lost with its driver, and so is any other if the leading controller is lost too.
- **Test.** `settled_reads_that_the_loss_of_the_nemesis_interrupts_are_repeated`, `the_suspects_of_a_lost_driver_get_settled_reads_from_another`, `a_driver_reads_the_suspects_of_one_that_was_lost` and `a_new_controller_makes_up_for_its_predecessors_suspension_and_repeats_its_reads`.
