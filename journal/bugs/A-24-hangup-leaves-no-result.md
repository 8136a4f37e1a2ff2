# A-24 SIGHUP or SIGQUIT ended a local run with no result

Status: fixed.

Only SIGINT and SIGTERM were caught. A local run, batch or hunt now ends at these two as it does at Ctrl-C (`cli/src/run/interrupts.rs`).

Three cases must not change. A closed terminal sends SIGHUP twice, so it never counts as the second interrupt, which abandons a run. A signal that is ignored, as under `nohup`, stays ignored. And a fleet's run outlives its user's terminal.

Tests: `as_root_after_the_terminal_is_closed`, and `sigquit_and_the_first_sighup_interrupt_only_a_local_run`.
