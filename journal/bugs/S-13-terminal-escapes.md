# S-13 An adapter or a readiness command could send control sequences to the user's terminal

Status: fixed.

What an adapter or a readiness command prints is quoted in a run's reasons and in the live view. An OSC sequence there reached the terminal, where it could
redraw the verdict or set the clipboard. Only a few places, such as a store's log, removed control characters, each by itself.

They are now removed where text leaves the program, in `cli/src/output.rs`. Progress, errors and the rows of a summary keep only newlines and tabs. Any other
summary, and the log, also keep the ten sequences that Faultline uses for weight and color. `--json` escapes U+007F to U+009F, which JSON need not.
`faultline-verify` removes them from what it quotes of a folder. `result.json` and the nodes' logs keep the original text.

Tests: `a_readiness_command_can_not_control_the_terminal` in `e2e/tests/tools/terminal.rs`, and the unit tests of `cli/src/output.rs`.
