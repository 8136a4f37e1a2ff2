# D-640 Keepers failed every attempt of a slow `fleet fetch --archive`

Status: fixed.

The test suite found it on a busy machine. `as_root_a_run_that_died_is_listed_and_is_archived_with_its_facts_but_not_without_a_silent_machine`, whose agents have a `--keep` of 2 s, failed with "the archive was changed or deleted meanwhile". Nothing was lost, but the run's last files could not be archived.

A keeper takes a copy that has not changed for `--keep` to be unused, and rewrites the run's entry before it removes or lists it. That fails the commit of any attempt that is under way. The first copy of an attempt does not change while the second is made,
so an attempt whose second copy took longer than `--keep` could never commit. And each failed attempt left copies whose removal could fail the next, so the 8 attempts of [D-2](D-2-keeper-fails-an-archive.md) did not help.

A fetch now holds the key `archiving/RUN` under a lease of 20 s while it archives, and a keeper does not begin a sweep of that run while the key exists. A sweep that had begun can still fail one attempt, which is made again.
Safety does not depend on the key: the commit is fenced as before, and the seeded simulation still sweeps without looking at it.

The test is `a_fetch_is_archived_although_each_attempt_takes_longer_than_the_keepers_keep_an_unused_copy`, in `agent/src/archive/simulation/cases.rs`.
`as_root_a_run_that_was_archived_without_its_controllers_machines_gets_their_violations` had been given a `--keep` of 1 h to get around this bug. It has 2 s again, and again waits for real pruning.

Cost: a lease and a write for each `fetch --archive`, and one more read of etcd for each run in a keeper's round. An earlier build's keeper ignores the key.
