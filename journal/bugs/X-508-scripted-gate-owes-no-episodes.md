# X-508 A gate of a plan with only scripts needed no episode

Status: fixed.

An independent tester found it. A commit that took 4 s to restart completed 6 episodes where its base had 55, and passed.

`default_min_episodes` returned 0 for a plan that draws no fault before it looked at the base. It now takes the larger of its two rules, each where it applies.

Test: `a_gate_of_a_plan_that_draws_no_fault_owes_half_of_the_earlier_builds_episodes` in `hunt`.

Cost: none. A plan with no fault at all has no episodes, so its gate still owes only one run.
