# F-6 `fleet fetch --archive` while a machine was down got that machine's only files deleted

Status: fixed.

A run with a violation could not be archived. The user ran `fleet fetch --archive` while the controller's machine restarted. The command exited with 0, and the machine came back and pruned the only
`result.json` and evidence. A controller's own archive did the same to the logs and the saved disk of a machine that was silent for 15 s.

Machines that did not answer were skipped silently, and the `Archived` key alone let every machine prune. The entry now has a `coverage`: the run's machines but those that were absent, or if the run's machines are
no longer known, those that answered. Only a covered machine prunes, and only after both keepers have said that their copies are good, or the bucket has shown the manifest.
A fetch adds the files of uncovered machines that answer, names those that don't, and `--archive` commits a new attempt with the wider coverage. The entry also remembers which absent machine has the result.
The controller now gathers saved disks for every run, and not only after a store failure.

A fetch with an absent machine exits with 70. The exception is an archived run whose record is whole: the machine has only logs and spare copies, and may be gone for good, so that is a warning.

A first version archived a fetch in which a download had failed. The simulation showed a result that was then archived without its evidence, so `--archive` now refuses such a fetch.

Cost: a machine that was absent keeps its files until someone runs `fleet fetch --archive` or `fleet delete`. No machine prunes while the archive has fewer than two good copies, or while a keeper runs an earlier build.

Tests: `a_machine_that_was_absent_keeps_its_files_until_the_archive_has_them` and `no_machine_prunes_while_the_archive_has_one_copy` in `agent/src/archive/simulation/cases.rs`, and
`as_root_a_run_that_died_is_listed_and_is_archived_with_its_facts_but_not_without_a_silent_machine` in `e2e/tests/fleet/endings.rs`.
