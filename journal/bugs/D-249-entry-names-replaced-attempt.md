# D-249 After etcd was restored from a backup, a run that had been archived twice failed every fetch for good

Status: fixed.

A run was archived, etcd was backed up, `fleet fetch --archive` added a machine's files, and the keepers removed the first attempt. The restored entry named that attempt.
Each fetch brought the second one and exited with 70, `--archive` was refused because something was missing, and no keeper restored a lost copy. A simulation that put back earlier entries met this in about one seed of ten.

If every keeper says that it lacks the named attempt, and another finished attempt exists, the fetch now treats the run as one with no entry, and `--archive` replaces the entry.
Until then a fetch still fails, and names that command, since the keepers may instead have lost the attempt.

The test is `a_run_whose_entry_names_a_replaced_attempt_can_be_archived_again`, in `agent/src/archive/simulation/other_attempts.rs`. Its control has a keeper away.

A first version fetched the other attempt twice, and forgot what the first fetch had failed to bring. If lost calls hid the attempt from the second, `--archive` archived part of the run as the whole.
The test is `a_run_whose_entry_names_a_replaced_attempt_is_not_archived_again_from_part_of_its_files`.
