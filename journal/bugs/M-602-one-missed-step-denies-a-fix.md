# M-602 One run that missed its step kept `--confirm` from confirming a fix

Status: fixed.

A run that passed without one of its steps was replaced. But if no other step had that kind, the run was `invalid`, and so was the whole hunt.
With a kill of 20 ms, which often overlaps no request, that happened to 1 run of 82 on a fixed build. Such a run is now replaced too.

Two other leads were no bugs. An `invalid` run does not disable the hunt's early end: it ends once it has made its number of runs, whatever their verdicts, as that hunt did after 37 s of its 10 minutes.
And `--confirm` refuses a plan with no fresh run on purpose, since the runs that found a plan overstate its rate. The one hunt that had not ended after 200 s was not reproduced.

Test: `a_run_that_missed_a_step_of_the_shrunk_plan_confirms_no_fix` in `hunt`, in which half of those runs are now invalid.
