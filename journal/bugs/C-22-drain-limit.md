# C-22 A drain failed after an hour, and a repeated drain could invent losses

Status: fixed.

Both were found by reading. The drain was one call with a limit of an hour, whatever its progress, and a night can leave a backlog that takes longer. And a controller that took over after the run was marked as drained
drained again. If that second drain gave up, its own canaries counted as lost.

The controller now gives up only after an hour in which no driver issued an operation. The same holds for a new controller that waits for its predecessor's drain. A run that is marked as drained is not drained again.

The tests are `the_limit_counts_only_the_time_without_progress` and `as_root_a_new_controller_does_not_drain_queues_that_are_drained`. No drain of over an hour has been run.
