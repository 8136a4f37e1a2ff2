# N-16 A new crash took the signature of the next one

Status: fixed.

A node aborted with a new message, was restarted, and aborted at once with a known one. Logs are dated only to 200 ms, and the excerpt was cut at the
last exit in that time, so both crashes had the known signature and `--allow-known` exited with 0.

The line that a node logs for an exit now ends with the exit's id, and the excerpt is cut there. If that line is not found and another exit's is,
nothing is quoted, so the crash can't take a known message.

Test: `each_of_several_crashes_within_200_ms_has_its_own_message` in `crates/check/verdict/src/log_excerpt.rs`.

Format: a crash in `store_failures` has a new field, `exit_id`.
