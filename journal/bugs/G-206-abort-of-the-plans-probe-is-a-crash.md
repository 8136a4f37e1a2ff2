# G-206 The abort of an operator's command was blamed on the store

Status: fixed.

An independent test of the fix of [J-5](J-5-helper-abort-passes.md) found it. An action's probe ran inside the node and said no by a failed assertion.

The counters don't say whose signal it was. So while such a command runs, only hardware exceptions count among the helpers' crashes.

The test is `the_abort_of_an_operators_command_is_not_the_stores` in `sandbox/tests/faults/helpers.rs`, which failed before the fix. The cost is that J-5 stays open for that time.
