# M-1 A store that lost the data of retired key groups at a later fault passed

Status: fixed.

A log lost 6,000 acknowledged messages at its last restart, and the run passed. So did losses in each of the other four group models. A group was read once, when it retired, and the checker then forgot it.
Each driver left only 8 groups unread until later, and none for watches that compact or for long topics.

Now a final read counts only if it began after the last heal, so the controller has every group read again, at every replica. A checker moves a retired group's operations to a temporary file
(`analysis/src/streaming/spill.rs`). An operation on that group voids its verdict, and the next final read has the checker and the verifier go over the whole history again. The new certificate and counts
replace the old. The sample of idle groups is gone. A new checker rebuilds its file from the record, any driver can read any group, and `faultline check` and `faultline-verify` see one history for each group, as before.

A digest of each group's final state would need no disk, and was rejected. Four of the five models must write a marker to prove a loss, and retention and compaction change a correct store's state. So each model would need
new rules in the verifier, for joining a summary to later operations, and each mismatch would need the record again.

The cost: each group is read and checked twice, so the final reads grow with the run, and a log is read in full again. The checkers together keep one copy of the history on disk, and about 150 bytes of memory for each group.
A folder of an earlier build has no such reads, so `faultline check` calls its pass invalid. The end of a whole night has not been timed.

The tests are `a_retired_group_leaves_memory_and_is_checked_again_after_the_last_heal`, and `every_model::*::as_root_old_data_that_the_last_restart_loses_is_missed` for all nine models.
