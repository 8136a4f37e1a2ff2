# G-674 `faultline compare` misses most of the settings that differ

Status: fixed.

An independent test of the operator's tools found it. Two runs differed in the store's command, the faults, the workers and the keys, and `compare` showed no setting that differed. So a reader may put a new failure or a slower latency down to the build.

`settings` in `crates/cli/src/compare.rs` had only the name, model, nodes, rate, seed, variables and digests. It now also compares the folders' `plan.toml` field by field, under names such as `store.command[2]`. It reads them as plain TOML, so that another version's plan can be compared. If either is missing or damaged, it warns and compares the rest. The table cut each value at 20 characters, and now shows two values whole if they begin alike.

Test: `a_comparison_shows_each_field_in_which_the_plans_differ` in `tests/e2e/tests/check/versions.rs`.
