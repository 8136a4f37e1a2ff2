# L-8 Runs that were never archived can fill a machine's disk, until their team or the operator deletes them

Status: open.

This was found by reading, and has three parts. Two are fixed.

The disk reserve counted bytes and not inodes, so empty files in the archive or in the cache of shipped files could take a machine out of service. A tenth of the inodes, up to a million, is now reserved too.
The test is `as_root_an_archive_goes_elsewhere_than_take_a_machines_last_inodes`, in `e2e::fleet`.

An adapter's program had no limit on memory, so the kernel might kill the agent in its place. It still has no limit, but it now has `oom_score_adj` 1000, so it is killed first, and the machine is whole when its run ends.
The adapter can lower that value again if its agent lacks `CAP_SYS_RESOURCE`, as one without root does.
The test is `an_adapter_is_the_first_to_be_killed_when_memory_runs_out`, in `sandbox`.

The third part is open. A run that ends without being archived keeps its record, logs and saved disks on its machines, and they may take the reserve.
The reserve exists for the record of the run in progress, so that run must be allowed to use it. If the run then dies, those files are its only copy, and must not be deleted.
Holding logs to the space above the reserve was considered and not done: a machine whose archive has grown to the reserve would keep no logs for honest runs, and the record would still fill it.
A fix needs a quota for each team, or agents that move a dead run's files to the archive. Until then, `faultline fleet delete RUN --team TEAM` frees the space.

The test is `as_root_known_bug_l_8_runs_that_were_never_archived_leave_room_for_another_team`, in `e2e::fleet`.
