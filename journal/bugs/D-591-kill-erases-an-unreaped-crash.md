# D-591 A kill erased the crash of a supervised server that nothing had reaped yet, and the run passed

Status: fixed.

A tester of the faults found it, and the audit showed it again. A supervisor polled its child every 3 s. The server died of `SIGSEGV`, and 0.8 s later the node was killed or lost power: 3 runs of 3 passed.
A pidfd gives a status only once its process has been reaped, and init forgot the server as it killed the node.

Init now looks whether the server has already ended before it kills anything, and if so notes its status after the reaping.
The test is `a_kill_does_not_erase_the_crash_of_a_server_that_nothing_has_reaped` in `sandbox/tests/faults/exits.rs`, with an orderly exit as its control.

That dated such an exit by the kill, and not by the crash, which got a correct store blamed until [D-660](D-660-server-that-nothing-reaps.md) was fixed.
