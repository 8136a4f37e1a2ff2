# D-74 An adapter that was killed just before its driver made the run invalid

Status: fixed.

When a machine goes down, its adapter's program may die before its driver. So a driver waits 500 ms before it reports a killed program as a [lost reply](C-2-undecodable-value.md). But the program's sandbox reports the kill
as exit status 137, and the driver looked only for the signal. With both killed within a few milliseconds, a correct store's run was invalid.

The driver now also waits after status 137. The test is `a_kill_is_reported_only_after_half_a_second`.
