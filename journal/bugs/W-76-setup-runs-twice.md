# W-76 `setup` ran twice if the nemesis was replaced during it

Status: fixed.

A review of the documents found it. The manual's own `CREATE DATABASE test` would fail the second time, which ends the run.

A nemesis commits that it has begun to found a cluster that has a `setup`. If its successor finds that unfinished, the attempt is a false start, and a fresh cluster is set up.
To ignore the second failure instead could have left a store half configured, and then blamed it.

The test is `a_setup_whose_nemesis_is_lost_is_run_again_only_on_a_fresh_cluster` in `e2e`. The cost is one more start of the store.

Each new test was seen to fail with the fix taken out.
