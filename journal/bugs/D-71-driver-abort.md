# D-71 A driver that aborts at a damaged reply is replaced, and the run can pass

Status: open.

It was found by reading, and no store is known to cause it. A driver [commits its panics](C-2-undecodable-value.md), but a failed allocation or a stack overflow ends it with a signal. A client library could do either
at a damaged length. The controller sees only that the driver's lease ended, as after the loss of a machine, and the operation becomes unknown.

The driver's agent knows how it ended. The controller should ask before it replaces a driver, and make the run invalid for any end but `SIGKILL`, `SIGTERM` or an exit with an error. That has not been tried.
The test is `as_root_known_bug_d_71_a_driver_that_aborts_is_no_pass`.
