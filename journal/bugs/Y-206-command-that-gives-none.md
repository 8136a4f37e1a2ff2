# Y-206 An action whose probe gave `none` was confirmed with no probe

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An action that ran `true` passed, with a note that the plan's probes show its effect.
- **Cause.** The plan's rules asked whether the template was empty, and the nemesis whether the rendered command was. `run`, `repair`, `leads` and `readiness` had the same two answers.
- **Fix.** A command that renders to nothing for every node, build and phase is removed as the plan is read (`plan/src/absent_commands.rs`). Those five commands are an error if they are empty only sometimes, as for one node or one `output`.
- **Tests.** `a_command_that_gives_none_is_absent_for_every_rule` and `a_probe_that_is_there_only_in_some_cases_confirms_nothing`.
- **Cost and limits.** A saved plan lacks the removed command, so its variables can't be changed there.
