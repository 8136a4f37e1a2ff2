# P-602 A fleet's `hunt --shrink` gave a simulated plan no seed

Status: fixed.

The coordinator replaced each trial's seed with the hunt's next, and dropped its variation. The plan therefore failed only by chance, and its rate was that of other seeds.
A simulated trial now keeps the search's seed and takes the hunt's number as its variation, and the plan is that of a trial that failed.

Tests: `a_simulated_finding_is_shrunk_to_a_plan_with_the_seeds_of_a_trial_that_failed` in `hunt`, and `as_root_a_plan_that_a_fleet_has_shrunk_in_simulation_names_a_seed_with_which_it_fails_anywhere` in `e2e`.
