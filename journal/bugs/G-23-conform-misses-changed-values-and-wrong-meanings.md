# G-23 `conform` accepts a client that changes a set's values, or uses a stack as a queue or one register for every key

Status: open.

An independent test of the clients and outputs found it. `conform` exits with 0 for a client that lowers the case of a set's values, cuts them to 24 bytes, uses a stack for a FIFO queue, or uses one register for every key. Each then gets a healthy Redis a violation.

What it takes: plain use.

Where the cause is: A/conformance/example.rs:197 writes only 20 digits; A/conformance/checks.rs:88 checks no order; watched_key.rs:13 has one key. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_23_conform_misses_changed_values_and_wrong_meanings.py) is expected to fail.
