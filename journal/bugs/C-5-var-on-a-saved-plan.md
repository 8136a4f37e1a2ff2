# C-5 `--var` on a saved plan was reported, and not applied

Status: fixed.

A saved plan has its variables written into its fields, and still declares them for the nodes' templates. `--var faults=partition` changed only the declaration, so the result
named a value that the run did not have. A variable that nothing used was accepted in the same way.

A saved plan now has the table `substituted`, with each variable that went into a field, and its value. Any other value is refused with exit code 2, whether it comes from `--var`, `--each` or an
edit of `[vars]`. A new value for a variable that no placeholder uses is refused too, which covers most plans that earlier versions saved. Those can't show a variable that was used both in a field and in a node's template.

An earlier version can't load a plan or a `facts.json` that has the new table.

Test: `a_saved_plan_takes_only_the_variables_that_it_can_still_apply` in `plan/tests/plans.rs`.
