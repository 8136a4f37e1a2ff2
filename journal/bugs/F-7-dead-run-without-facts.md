# F-7 A run that died was fetched without its facts, and `--archive` then destroyed them

Status: fixed.

A run lost both controllers while its user was away. `fleet fetch` brought the record with no `facts.json` or plan, so `faultline check` refused the folder. After `--archive`, pruning cleared the run's keys,
which held the only copy of the plan and the fault journal. `fleet runs` did not list the run.

On a fleet the facts are first written with the verdict, and only `run` and `attach` read them from etcd. All three commands now share `cli/src/run/retrieval.rs`, which saves the facts and decides a verdict
whenever no controller's result is to be had. `--archive` is refused if the facts could not be read. A run gets a key under `unarchived/` when it is submitted, which its archive's commit deletes,
so `fleet runs` lists a dead run as `unarchived`.

Cost: fetching a dead run now checks its record.

Test: `as_root_a_run_that_died_is_listed_and_is_archived_with_its_facts_but_not_without_a_silent_machine` in `e2e/tests/fleet/endings.rs`.
