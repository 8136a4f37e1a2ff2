# W-44 A hunt deleted the record and the logs of all but three runs with each failure

Status: fixed.

A review of the documents listed it. Two bugs can share a signature, so [14 real violations](../hunts-of-releases.md) could never be traced.

A hunt now keeps every run that has a new failure or a suspicion. A budget of space would have deleted some of those again, only later. So the bound is on the search instead, which ends once 1,000 such runs are kept.
That hunt can't pass anyway. A failure that the user has declared known still keeps three runs, and `--keep-all` keeps the rest.

Test, in the hunt's simulation: `every_run_with_a_new_failure_or_a_suspicion_is_kept_and_a_thousand_end_the_hunt`. It failed before the fix.
The test that required only three of a thousand failed runs to be saved now requires that of a known failure.

Cost: a hunt of a store with a common new bug keeps up to 1,000 runs, and those that were under way. On a fleet it archives and fetches them all. Neither the space nor the time was measured.
