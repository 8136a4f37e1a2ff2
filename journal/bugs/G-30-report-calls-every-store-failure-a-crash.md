# G-30 The report's banner calls a missed latency limit a crash

Status: open.

An independent test of the clients and outputs found it. The report's banner says that the store "crashed by itself, or did not serve again" when it only missed a latency limit.

What it takes: plain use.

Where the cause is: crates/report/src/html/overview.rs:110. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_30_report_calls_every_store_failure_a_crash.py) is expected to fail.
