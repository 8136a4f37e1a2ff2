# U-2 Without root, a hunt or a batch passed and did not say that power loss was left out

Status: fixed.

`kinds = "all"` dropped whatever the machines could not inject, and only a note in each run's own result said so. A runner that lost `/dev/fuse` stayed green on a store that loses writes at a power loss.
The saved plan kept those kinds out even on a machine that had them.

A machine no longer narrows `"all"`. The command refuses the plan with exit code 2, and prints the `all_except` line that leaves the missing kinds out by name (`controller/src/abilities.rs`). On a fleet, `"all"` needs machines
that have every ability, as a list of kinds does, and is refused at once if too few have them. The summary, `summary.md` and the JSON of a batch or a hunt also name the kinds that no run injected, for whatever reason.

The cost is that the example plans with `"all"`, and most of `selftest`, need root or that line. `make demo` and the tutorial list their kinds, and still need no root.

Tests: `all_is_refused_until_the_plan_leaves_out_what_the_machine_cannot_inject` in `e2e/tests/runs/disk_faults.rs`, `a_hunt_names_the_kinds_that_no_run_injected` in `e2e/tests/tools/hunt.rs`, and those of `abilities.rs`, which cover a fleet too.
