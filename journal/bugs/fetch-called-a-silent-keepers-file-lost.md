# A fetch called a file lost that a silent keeper had

Status: fixed.

Seed 109 of `what_was_reported_as_saved_survives_any_one_loss` failed in 13 of 80 runs. A seed does not fix the order in which the simulation's blocking tasks end.

Retention had trimmed one keeper's copy, a third machine had got only part of a new one, and the keeper with the whole copy was down. The fetch said that the archive has no good copy of `record/frames`. That was false, and with only the trimmed copy it would have named the silent keeper.

It now names that keeper in this case too. The fetch still fails, and the test is unchanged. Afterwards the seed failed in none of 150 runs.

Test: `a_file_that_a_silent_keeper_may_have_beside_a_trimmed_copy_is_not_called_lost` in `agent`.
