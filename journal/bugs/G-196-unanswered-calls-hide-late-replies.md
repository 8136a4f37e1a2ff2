# G-196 Unanswered calls keep a built-in adapter from reading a late wrong reply

Status: open.

An independent test of the fix of [J-7](J-7-built-in-adapters-read-nothing-after-the-timeout.md) found it. Ten reads that are never answered take every place for calls past their timeout (`driver/src/overtime.rs`), so three late, damaged replies went unread, and the run passed. More places need more connections, which a store may limit. No fix has been tried.

[Its test](../../tests/known-bugs/connectors/known_bug_g_196_slow_call_hides_a_late_wrong_reply.py) is expected to fail.
