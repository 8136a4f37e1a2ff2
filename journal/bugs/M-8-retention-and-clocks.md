# M-8 Clock faults turned a log's `retention` into lost writes

Status: fixed.

A store that removed messages after `retention` got `lost-write` under a `clock-rate` of 10%, and under `clock-jump`. The checker measured a message's age in true time.

The history is now held to `Plan::checked_model`, whose retention is shorter by the plan's largest jump forward and its largest jump back, and by the tolerated rate. The result, the evidence and the exports name that retention, so every later check agrees.

Drawn jumps reach 5 minutes, which would leave nothing of a usual retention and let a store lose any message. So with `retention` they are at most a quarter of it, unless the plan tunes them. The cost: with all clock faults, only the loss of a message younger than 45% of `retention` is caught.

A plan's own jumps may span the whole retention. The first fix refused such a plan, although a store that measures age by its monotonic clock meets it. Its model now has `jumps_span_retention`, and two standards.
A topic passes only if it kept every message for the whole retention, less the tolerated rate. It is violated only by a witness that holds with no retention at all, such as an offset that was given out twice. Anything between is
`unknown`, with the message that went early. So no correct store is blamed, and no loss passes. The checker and the verifier each apply both standards, and the setting is in the result, the evidence and the exports.

That left a correct store which measures age by its wall clock `unknown`, and one that only skips messages. So the two standards now hold only until the run knows [the times of its jumps](D-152-jump-that-spans-a-retention.md).

The tests are `a_clock_may_jump_by_more_than_a_logs_retention`, `a_logs_retention_is_checked_for_as_long_as_the_clock_faults_leave_it`, `logs_whose_retention_is_spanned_by_jumps`, which compares with brute force,
`as_root_a_log_may_measure_its_retention_by_a_fast_clock` and `as_root_a_log_is_held_to_a_retention_that_a_clock_jump_spans`. In the first of those two, and in D-152's test, a store that keeps half of its retention is violated.
