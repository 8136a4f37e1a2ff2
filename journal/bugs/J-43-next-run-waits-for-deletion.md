# J-43 A store with very many files held up the next run on its machine

Status: fixed.

The agent removed an ended run's disks while it held the lock that the next run's admission needs. We found that in the code, and did not time an admission. `rm` took 5 s for 300,000 files on our disk, so a few million would outlast the request.

It now renames the disks, removes them on another thread, and waits for that for 2 s at most (`agent/src/server/disks.rs`). That wait covers a few large files that filled the disk, which would otherwise put the machine on probation.
If the agent stops first, pruning finds the renamed folder as that of a run with no claim.

Tests: `an_ended_runs_disks_are_moved_whole_to_where_an_agent_still_knows_them_as_its_own` in `agent`, and `a_deep_directory_is_removed_and_its_machine_serves_the_next_run` in `e2e::fleet`.

Cost: the next run shares the disk with the removal until that ends.
