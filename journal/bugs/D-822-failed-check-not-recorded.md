# D-822 The nemesis went on before a check command's failure was recorded, so losing it later could give a pass

Status: fixed.

Cause: it retried the command without waiting for the record, and went on to the next fault if a flush took over 10 s.

Fix: a run's start is durable before its command is launched, and its ending before anything else is done. The agent keeps the command's exit code, which a successor logs.
A start with no ending makes the run `invalid`. [The options](../check-commands.md#a-nemesis-that-is-lost-during-a-check).

Cost: two commits for each run of a check. A correct store's run is `invalid` if the nemesis's machine is lost during a check, or the nemesis during a check that has `reads`.

Tests: `neither_a_fault_nor_another_try_follows_a_failed_check_until_it_is_recorded`, `a_failed_check_outlives_a_nemesis_that_could_not_record_it`,
`as_root_a_failure_that_a_lost_nemesis_never_recorded_rules_out_a_pass`, `as_root_a_check_that_is_killed_with_its_nemesis_is_run_again`, and `checks/commands.txt`.
