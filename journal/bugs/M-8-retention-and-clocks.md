# M-8 A plan whose clock jumps span a log's whole `retention` is refused, although a store could meet it

Status: open.

A store that removed messages after `retention` got `lost-write` under a `clock-rate` of 10%, and under `clock-jump`. The checker measured a message's age in true time.

The history is now held to `Plan::checked_model`, whose retention is shorter by the plan's largest jump forward and its largest jump back, and by the tolerated rate. The result, the evidence and the exports name that retention, so every later check agrees.

Drawn jumps reach 5 minutes, which would leave nothing of a usual retention and let a store lose any message. So with `retention` they are at most a quarter of it, unless the plan tunes them. If a plan's own jumps span the whole retention, every loss would be
excused, so the plan is refused and says what to change. The cost: with all clock faults, only the loss of a message younger than 45% of `retention` is caught.

That refusal is why the bug is open. A store that measures age by its monotonic clock meets such a plan, and passed it before. The checker has one retention for the whole run, and a fix would have to shorten it only for the messages that lived through a jump.
The checker, the verifier and the exports would then need the times of the jumps. `known_bug_m_8_a_clock_may_jump_by_more_than_a_logs_retention` shows the refusal.

The tests of the rest are `a_logs_retention_is_checked_for_as_long_as_the_clock_faults_leave_it`, and `as_root_a_log_may_measure_its_retention_by_a_fast_clock`, in which a store that keeps half of its retention is still caught.
