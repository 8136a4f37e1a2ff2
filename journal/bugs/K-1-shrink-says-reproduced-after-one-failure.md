# K-1 `shrink` says `REPRODUCED` for a plan that never fails again

Status: fixed.

A plan of 21 steps failed once in the search, passed all four of its fresh runs, and was reported as reproduced with exit code 0.

- **Cause.** Any plan that had failed once was a result. The search tries dozens and picks the one that failed, so that run is no evidence.
- **Fix.** A plan needs a failed fresh run or, if none has finished, two failures. Otherwise the result is the last plan that had those, or none. A plan that has failed once is run again before it is reduced.
- **Tests.** `a_plan_that_failed_only_in_the_run_that_found_it_is_never_reproduced`, and the three after it.
- **A wrong guess.** The first fix kept the rule that a run begins only if its whole load fits in the time that is left. A search of 15 s then found a plan after 2 s, and ended with no result.
