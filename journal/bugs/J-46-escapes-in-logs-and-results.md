# J-46 A store's terminal escapes stayed in its log and in `result.json`

Status: fixed.

A store that printed an OSC sequence could set the clipboard of whoever ran `cat` on its log, or `jq -r` on the result. [S-13](S-13-terminal-escapes.md) had cleaned only what Faultline itself prints.

A node's log now has `?` for each control character, but for white space and sequences that set a colour (`node-model/src/log_controls.rs`). Lengths are unchanged, and triggers still see the store's own text.
A run's `result.json` has U+FFFD for each control but newlines and tabs (`verdict/src/inert_json.rs`).

Tests: `a_store_can_not_control_the_terminal_through_its_log_or_the_result` in `e2e::tools`, and those of the two files.

Not covered: `facts.json`, the record, an adapter's own log, and the result of checking a history file, whose keys and values must stay as the file has them.
