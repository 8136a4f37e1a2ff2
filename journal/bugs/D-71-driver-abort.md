# D-71 A driver that aborted at a damaged reply was replaced, and the run could pass

Status: fixed.

It was found by reading, and no store is known to cause it. A driver [commits its panics](C-2-undecodable-value.md), but a failed allocation or a stack overflow ends it with a signal. A client library could do either
at a damaged length. The controller saw only that the driver's lease ended, as after the loss of a machine, and the operation became unknown.

The driver's agent knows how it ended. Every signal but `SIGKILL`, `SIGTERM`, `SIGINT` and `SIGHUP` is a crash, and so is the exit code of a panic. So is a `SIGKILL` of a driver that had grown to 1 GiB, on a machine whose kernel has killed
for lack of memory since the driver began. The agent commits a crash to the coordination store before it ends the driver's lease, so the fact outlives the controller and the machine. That write can fail or be late,
so the controller also asks every agent before the verdict. A crash makes the run invalid, and the load goes on.

A machine that does not answer counts as lost, which a run must survive. So a crash goes unseen only if its machine is lost before the agent can commit it.

Tests: `as_root_a_driver_that_aborts_is_no_pass` and `as_root_a_drivers_crash_outlives_the_controller`, with `as_root_a_driver_that_is_killed_or_terminated_control`. The rule for memory has only a unit test.

Cost: an agent's list of processes has one more field, and a run has the keys `crashes/NAME`.
