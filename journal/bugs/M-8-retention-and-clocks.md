# M-8 A log that kept its `retention` by its own clock was blamed under clock faults

Status: fixed.

A store that removed messages after `retention` got `lost-write` under a `clock-rate` of 10%, and under `clock-jump`. The checker measured a message's age in true time.

The history is now held to `Plan::checked_model`, whose retention is shorter by the plan's largest jump forward and its largest jump back, and by the tolerated rate. The result, the evidence and the exports name that retention, so every later check agrees.

Drawn jumps reach 5 minutes, which would leave nothing of a usual retention and let a store lose any message. So with `retention` they are at most a quarter of it, unless the plan tunes them. If a plan's own jumps span the whole retention, every loss would be
excused and no run could earn a pass, so the plan is refused and says what to change. The cost: with all clock faults, only the loss of a message younger than 45% of `retention` is caught.

The tests are `a_logs_retention_is_checked_for_as_long_as_the_clock_faults_leave_it`, and `as_root_a_log_may_measure_its_retention_by_a_fast_clock`, in which a store that keeps half of its retention is still caught.
