# D-763 `shrink` dropped a plan's limit on power losses if one of the plan's own scripts cut power twice

Status: fixed.

This is what [D-739's fix](D-739-shrink-drops-the-power-limit.md) left, and its author found it. The shrunk plan could cut the power of more nodes than the original would, and blame a store that does not sync. No run showed it.

A shrunk plan had one limit for all of its scripts, and the plan's own may need to exceed it. It now always keeps the limit, and marks what is left of the plan's own scripts with `ignores_power_limit`.

Test: `a_drawn_script_keeps_its_limit_on_power_losses_beside_one_of_the_plans_own` in `shrink`, which also shrinks a shrunk plan.
