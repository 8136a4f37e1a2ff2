# D-502 `shrink` deleted a run that showed another failure, and said nothing

Status: fixed.

A tester of the fleet found it by reading the code. A trial that did not show the wanted failure counted as not reproducing it, and its folder was deleted. So a confirmed violation that turned up while
a store failure was being shrunk left no trace. No pass was reported, but the failure might never show again.

Before a trial is deleted, `shrink` now looks for a failure that is not known and that the original run did not have. It keeps the first run of each beside the plan, says so at once, and lists it in the summary
and in `other_failures`. The exit code still says only whether the wanted failure was reproduced.

The test is `a_run_that_shows_another_failure_is_kept`. The cost is one run's folder for each such signature.
