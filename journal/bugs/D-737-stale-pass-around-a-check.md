# D-737 A refused check left an earlier pass, an index left out a failed check, and a run killed in its check could not be exported

Status: fixed.

A tester found all three.

**The earlier pass.** A check's folder was copied without its times, as a CI cache does. The next check took the copy of the history for the user's file and exited with 2, and the folder still said pass, as in [D-446](D-446-earlier-pass-outlives-a-missing-file.md).
The verdict's files are now removed as soon as the folder is claimed. `a_check_replaces_no_file_that_a_check_did_not_write` and `a_history_that_was_checked_where_it_lies_is_still_the_users` had required that they stay.
They now require that those five files are gone, and that every other is unchanged.

**The index** said "1 of 1 passed" for two checks, one of a malformed history. It knew only the marker of a folder for runs, and now knows a check's too. The test is `an_index_lists_a_check_that_ended_with_no_verdict`.

**The export** needed `evidence/terms.json`, which a run removes with the rest of its evidence when its check begins. It now takes the same settings from `facts.json` if that file is missing.
The test is `a_run_that_was_killed_while_it_was_checked_can_be_exported`.

A tester of the fix found that a refused check of a run's folder still left an earlier check's verdict. It no longer does: `a_refused_check_of_a_run_leaves_no_verdict_of_an_earlier_check`.
The result of an earlier check of a run stayed too, because its folder had the marker of a run's own. The marker now says that the run was checked again, and a refused check withdraws that verdict and never a run's own:
`a_refused_check_withdraws_the_verdict_of_an_earlier_check_of_a_run_but_not_a_runs_own`. A folder that an earlier release made has no such mark, and keeps its result.
