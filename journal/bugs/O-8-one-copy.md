# O-8 If only one copy was made, nobody was told, and `fleet fetch --archive` did nothing

Status: fixed.

Only one machine had room, so archiving failed with one copy made. `faultline run` gave no warning. Later `fleet fetch --archive` exited with 0 and made no second copy, so the run was never listed or pruned.

Any manifest that a fetch found was taken for an archive. Now only the run's entry counts. Without one, the commands gather the run from its machines and warn, and `--archive` archives it.
A copy that no entry names is used only if no machine has the run's result.

Test: `a_run_with_one_copy_does_not_count_as_archived_and_can_be_archived_later` in `agent/src/archive/simulation/cases.rs`.
