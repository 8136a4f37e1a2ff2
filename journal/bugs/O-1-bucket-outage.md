# O-1 A bucket outage of a few seconds spoiled a run's only archive, and the machines then deleted the run

Status: fixed.

The bucket answered 503 while the controller's log was being uploaded. The controller gave that machine up, logged the failure, and sent its now longer log to the same name
through the next machine. The first agent was still retrying, and its shorter log landed last. The run was recorded as archived and pruned, and every fetch then failed on the log's hash
and brought no `result.json`.

The cause was that one name could get two contents. An attempt now hashes its files first, at the lengths that they have then, and writes them under a name of its own,
`TEAM/RUN/attempt-…/`. The sender finishes a transfer only if the bytes have that hash, so a late upload stores what is there already. One commit in etcd names the attempt,
its manifest's hash and the machines whose files it has. A fetch now brings every file that it can, names the others, and exits with 70.

Format: the archive has one more level of folders, and the `Archived` entry has four more fields. Archives and entries of the earlier format are still fetched, trimmed, restored and deleted, which was checked with two runs that the earlier build had archived in directories.
An earlier build can't fetch a new archive. Cost: the run's folder is read once more, to hash it. The archived log of the controller ends where the attempt began, so a machine that failed to store a copy is named only in the log on the controller's machine. A failed attempt's objects stay in a bucket until the run is deleted.

Tests: `an_upload_that_lands_after_its_machine_was_given_up_spoils_nothing` in `e2e/tests/fleet/buckets.rs`, against moto;
`a_fetch_brings_the_rest_of_a_run_and_names_the_file_that_is_lost` and the seeded `what_was_reported_as_saved_survives_any_one_loss` in `agent/src/archive/simulation/`.
