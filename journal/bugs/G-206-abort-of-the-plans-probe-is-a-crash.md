# G-206 The abort of an operator's command was blamed on the store

Status: fixed.

An independent test of the fix of [J-5](J-5-helper-abort-passes.md) found it. An action's probe ran inside the node and said no by a failed assertion.

The counters don't say whose signal it was. So at first only hardware exceptions counted while such a command ran, which hid a helper's abort. The command now has counters of its own.

The test is `the_abort_of_an_operators_command_is_not_the_stores` in `sandbox/tests/faults/helpers.rs`, which failed before the fix.
