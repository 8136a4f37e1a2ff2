# L-8 One team's unarchived runs could fill a machine's disk for good, and its adapter the machine's memory

Status: fixed.

This was found by reading, and has three parts.

**Inodes.** The disk reserve counted bytes and not inodes, so empty files in the archive or in the cache of shipped files could take a machine out of service. A tenth of the inodes, up to a million, is now reserved too.
The test is `as_root_an_archive_goes_elsewhere_than_take_a_machines_last_inodes`, in `e2e::fleet`.

**An adapter's memory.** An adapter's program had no limit, so the kernel might kill the agent in its place. Giving it `oom_score_adj` 1000 was not enough, since it could lower that again if its agent lacked `CAP_SYS_RESOURCE`.
Its `/proc` is now read-only. Its wrapper also samples its processes as a node's init does, and kills it at 85% of the machine's memory. A first version missed the files in its `/tmp` and its other writable folders, which are in memory, and now count.
A second missed empty files, of which those folders hold enough to fill the machine's memory three times. Each file now counts for 1 KiB more.
The sample still misses memory that is neither mapped nor in those folders, such as a `memfd`, and several adapters add up, so the kernel's choice remains the last defence.
The tests are `an_adapter_can_not_lower_its_oom_score`, `an_adapters_files_count_as_its_memory` and `an_adapter_is_killed_once_its_processes_together_are_over_their_memory`, in `sandbox`.

**Runs that were never archived.** Such a run keeps its record, logs and saved disks on its machines, and nothing kept them out of the reserve. They are its only copy, so the fix deletes nothing, and limits what is written (`agent/src/server/reserve.rs`):

- A team's logs and saved disks take at most a sixteenth of the reserve. Holding them to the space above the reserve was rejected, since a machine whose archive has grown to the reserve would keep no logs for honest runs.
- A team whose unarchived runs hold over a quarter of the reserve gets no new run on that machine. The error names the runs and the commands. The run is set up again on other machines, and other teams see no change.
  A first version also refused a run under way whose agent had been restarted: see `as_root_a_run_that_has_begun_on_a_machine_is_admitted_again_whatever_its_teams_dead_runs_hold`.
- A team's runs take at most seven eighths. If they go over, the agent stops the run on that machine, reports a full disk, and keeps the files. It looks every 100 ms.
  A first version kept the last eighth from every team, which left the machine healthy and of no use.

The tests are in `e2e/tests/fleet/neighbours.rs`: `as_root_runs_that_were_never_archived_leave_room_for_another_team`, `as_root_a_team_whose_unarchived_runs_hold_the_reserve_gets_no_new_run_there_until_it_deletes_them`
and `as_root_a_run_that_takes_the_last_of_the_reserve_is_stopped_and_keeps_its_files`.

One run's record may still take seven eighths of the reserve, which exists for that. If the run dies, the machine serves only smaller runs until the run is archived or deleted.
No reserve avoids that for every team: each dead run keeps its record, so room after k deaths takes k + 1 records. So the dead runs of two teams can still fill a disk together.

Cost: the reserve must be a seventh larger for the same run. On a machine whose archive has reached the default reserve, a log has 320 MiB and not 512 MiB.
What the team's runs hold of the reserve there is taken from that, even if they are archived and await pruning, so a log may have only 1 MiB, and a failed node's disk may not be saved. An adapter can't write in `/proc`.
