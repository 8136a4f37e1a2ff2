# D-763 `shrink` drops a plan's limit on power losses if one of the plan's own scripts cuts power twice

Status: open.

This is what [D-739's fix](D-739-shrink-drops-the-power-limit.md) leaves, and its author found it. The shrunk plan can then cut the power of more nodes than the original would, and blame a store that does not sync. No run has shown it.

A shrunk plan has one limit for all of its scripts, and the plan's own may need to exceed it. No further fix was built. One would have to say in the plan which scripts were drawn, which changes its format.

Test: `known_bug_d_763_a_drawn_script_keeps_its_limit_on_power_losses_beside_one_of_the_plans_own` in `shrink`.
