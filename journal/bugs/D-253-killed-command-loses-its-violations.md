# D-253 A local run whose command was killed lost the violations that it had printed

Status: fixed.

A run printed a confirmed violation, and its command then got `SIGHUP`, as from a closed terminal, or `SIGKILL`, as from a CI job's time limit. `faultline check` of its folder said `incomplete` with no violation.

[O-3](O-3-abandoned-violation.md) keeps violations in the coordination store and in the command's memory, and a local run loses both with its command. The record has no manifest then, and is not checked.
A [disk that stayed full](L-4-full-disk-drops-violation.md) had the same effect on a later `check`, although the command itself printed the violation.

The command now also writes the violations, and any doubt of the clocks, to `confirmed.json` as it learns of them. Reading a folder's facts adds them. The file is removed once `facts.json` has the same.

Test: `a_run_whose_command_is_killed_keeps_its_violation_for_a_check` in `e2e/tests/runs/kept_violations.rs`.

Cost: one more file in the folder of a run that is under way, which is synced at each new violation.
