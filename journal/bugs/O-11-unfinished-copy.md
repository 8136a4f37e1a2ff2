# O-11 An unfinished copy stayed on its machine for ever

Status: fixed.

Three machines' disks filled up during a copy, and the run was archived elsewhere. Retention skipped those folders, which had no manifest, and they kept the disks full.

An agent now removes every copy that the run's entry does not name, once it has not changed for `--keep` and two keepers have good copies. A finished copy is removed only if two are whole.
The agent first rewrites the entry, which fails the commit of an attempt that was merely slow. Copies of a run that is not archived at all are left, since they may be all that there is.

A first version removed a finished copy whatever it held. If a run's only copy was on a machine that was away, and the result's own machine was lost, `fleet fetch --archive` committed what was left.
The machine then came back and deleted the only result and evidence. A finished copy now stays unless the committed attempt has the same `result.json`, and a file for each of its others.

That left such a copy until the run was deleted, and no fetch brought it. Its keeper now lists it in the run's entry, and a whole fetch puts the files that differ under `superseded/ATTEMPT/` (`agent/src/archive/superseded.rs`).
From a bucket, a fetch finds the other attempts by listing them. `fleet fetch --archive` archives that folder, and the keeper then removes its copy. Retention does not trim a run whose superseded result found a bug.

Format: the entry has a new, optional field, `superseded`. Cost: a keeper lists its copy only once that is `--keep` old, since asking every machine would slow every fetch.

A review found three holes in that:

- A finished copy whose manifest was damaged counted as having nothing, and was removed with the only result. Its keeper now compares the result itself. The test is `a_replaced_copy_whose_manifest_is_damaged_keeps_its_result`.
- Retention trimmed a superseded result that it could not read, or that lay in a superseded attempt's own `superseded/`. The test is `a_run_is_not_trimmed_if_a_replaced_result_is_unreadable_or_was_replaced_twice`.
- A fetch that could not read a listed copy warned, and exited with 0. It now names the copy and fails, even if that keeper is lost for good, and `--archive` still archives the rest.
  The test is `a_fetch_names_a_replaced_copy_that_it_can_not_read_and_still_archives_the_rest`.

Later ones are [D-241](D-241-bucket-attempt-skipped.md) to [D-244](D-244-delete-misses-a-holder.md).

Tests: `a_result_that_only_a_replaced_copy_has_is_fetched_and_the_copy_goes_once_that_is_archived`, `a_fetch_from_a_bucket_brings_the_result_of_a_replaced_attempt`,
`a_finished_copy_is_kept_if_the_archive_lacks_its_result`, `a_copy_is_removed_once_a_later_archive_has_all_of_it` and `an_unfinished_copy_is_removed_once_the_run_is_archived_elsewhere` in `agent/src/archive/simulation/cases.rs`.
