# G-674 `faultline compare` misses most of the settings that differ

Status: open.

An independent test of the operator's tools found it. Two runs differed in the store's command, the faults, the workers and the keys, and `compare` showed no setting that differed. So a reader may put a new failure or a slower latency down to the build.

`settings` in `crates/cli/src/compare.rs` has only the name, model, nodes, rate, seed, variables and digests. Both folders have `plan.toml`, which a fix could compare field by field. No fix has been tried.

Test: `tests/known-bugs/run G-674` is expected to fail.
