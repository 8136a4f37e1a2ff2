# G-326 A full log could misname a crash

Status: fixed.

The author of the fix of [B-809](B-809-unread-message-is-known.md) left it as a limit. If the lines that were kept had a known fatal message, a crash whose own message was dropped got that signature, and `--allow-known` let it through.

There were two causes. A crash with a gap in its lines was marked `/unread` only if it had no message at all, and is marked so with one too. And init logged the gap and the last lines only when the whole store stopped,
so the crash of a supervised server or of a helper showed neither. Init logs them before each exit's line.

The tests are `a_full_log_has_the_last_lines_before_a_crash_that_the_store_survives` in `sandbox/tests/faults/limits.rs`, and `a_message_beside_a_gap_in_the_log_does_not_make_a_crash_known` in `verdict`. Each failed before its fix.

Cost: once a log is full, a known crash counts as new. Raise `store.limits.log`.
