# D-1 A saved schedule could leave out one of its faults, so `make test` failed now and then

Status: fixed.

`the_saved_schedule_runs_the_same_faults_again` failed once on a busy machine. In the replay no request overlapped a kill of 27 ms, so that kill was listed as not reached, and the run passed without it.

A saved schedule keeps `optional` on the scripts that the search drew, and an optional script was never retried for missing the load. That saves time when another script can be drawn, but a replay has no other.

A script of the plan is now retried up to three times whether or not it is optional. Only then does an optional one count as not reached. The cost is that a retry delays the scripts after it.

Test: `an_optional_script_of_the_plan_is_retried_before_its_fault_counts_as_not_reached` in `nemesis/tests/runs.rs`. The end-to-end test is unchanged.
