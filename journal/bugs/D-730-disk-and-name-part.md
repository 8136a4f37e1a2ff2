# D-730 A machine that was away pruned the only copy of a record, if its name and its disk had parted

Status: fixed.

A tester of the fleet found it. The recorders' machines went down, and the run was archived without them. If they returned under other names, each pruned the run at once. If they first returned without their disks, `fleet fetch --archive` counted them as gathered, and they pruned the run once the disks were mounted. Either way about 2,000 acknowledged operations were lost.

The archive's coverage names machines, and both pruning and fetching took an agent's present name for the machine whose files it held.

An agent now marks a run's new folder with an empty file, `work/ran-on-NAME`, or `work/joined-late` if the run has begun already. Pruning, fetching and the controller's own archiving go by that mark. A machine with no files, or with only a late folder, stays absent. A fetch that lacks a machine asks every machine, since any may have the disk.

The tests are in `archive/simulation/moved_disks.rs`. No test covers the controller's check of the mark.

The costs: a machine whose disk is really lost stays absent for good, which is a warning if the run is archived with a whole record, and otherwise exit code 70 from `fleet fetch`. So does a machine that had pruned the run before etcd was restored from a backup that has the run's keys and not its entry. A folder made by an earlier build has no mark. So no machine prunes one while the archive lacks any machine, and a fetch takes it for that of the machine that holds it.
One test of the simulation now marks its folders, as an agent does, since it expects them to be pruned in that state.

A tester of the fix found two more cases, both with a leader on a machine that had rejoined without its disk. The leader counted its own machine as gathered, so the real disk was pruned. And if its archiving failed, every fetch exited with 70 although it had the result, which the fix had caused.
Such a leader now lists its machine as absent, and a result that has been fetched is no longer asked for. The test is `a_leader_that_rejoined_without_its_disk_stays_absent_and_its_result_is_fetched`.
