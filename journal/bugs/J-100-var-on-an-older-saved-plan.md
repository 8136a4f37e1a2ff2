# J-100 `--var` on a plan from before C-5 changes only its templates

Status: cannot be fixed.

The fix of C-5 left it. A plan that was saved before that fix has no table `substituted`. If a variable went into a field and is also in a node's template, `--var` changes only the template.

Such a file is the same, byte for byte, whether the field was `"{{ size }}"` or a plain `3`. In the second case `--var` is right, and is how a shrunk plan is run on a fixed build. So no rule can refuse just the first.
`without_its_table_of_substitutions_a_saved_plan_does_not_show_where_a_variable_went` shows that. The run is still judged by what ran, and its own `plan.toml` has the true fields.

Commit 54e36c6a already writes the table, so only plans from builds before it are affected.
