# D-675 `shrink` called the search's own run a fresh one

Status: fixed.

A tester of the tools found it. `shrink --for 12s --jobs 1` made one run, and printed "failed in 1 of 1 fresh run". Until a fresh run has finished, the counts are of the runs that found the plan, which the search chose because they failed.
The summary now says "of the search" in that case, and the JSON has `fresh`. The counts are unchanged, since scripts divide by `tries`. The test is `the_run_that_found_a_plan_is_not_called_fresh`.
