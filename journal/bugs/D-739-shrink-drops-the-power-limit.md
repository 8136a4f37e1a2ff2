# D-739 A shrunk plan cut the power of more nodes than the original allowed

Status: fixed.

A tester found it with three nodes that don't sync, and `tune.power-loss.targets = ["minority"]`. `shrink` cut the power of two at once, and reported lost writes that the plan can't cause. With the store's real bug fixed, `shrunk.toml` still failed 4 runs of 11.

A drawn script may arm more power cuts than that limit, and the nemesis keeps them apart as it injects them ([N-29](N-29-crash-points-cut-all-power.md)). `shrink` copied such scripts into the plan, dropped the targets, and a plan's own scripts had no limit.

A shrunk plan now keeps the targets of `power-loss`. In a plan that draws no power loss they limit the optional scripts, which all of a shrunk plan's are.

The targets are still dropped if a script of the original's own cuts power in several steps. Such a plan may exceed the limit itself, and its failure may need that. [D-763](D-763-shrink-drops-the-limit-beside-a-script.md) is what that leaves.

The tests are `a_shrunk_plan_keeps_the_limit_on_power_losses_unless_a_script_of_the_original_may_exceed_it` in `shrink`, and `the_optional_scripts_of_a_shrunk_plan_keep_to_its_limit_on_power_losses` in `nemesis/tests/tolerance`.
