# G-33 Under a group model, `conform` accepts an `ok` that does not wait, and a timeout that is called `failed`

Status: open.

An independent test of the clients and outputs found it. Under a group model, `conform` exits with 0 for an `ok` that does not wait. It also does for a timeout that is called `failed`, if `ttl` is below the timeout.

What it takes: plain use.

Where the cause is: A/conformance/example.rs:61 judges only the history, and not the answer to the lost reply; compare B-505. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/connectors/known_bug_g_33_conform_misses_early_ok_and_failed_timeouts.py) is expected to fail.
