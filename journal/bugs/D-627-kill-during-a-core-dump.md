# D-627 A kill during a core dump erased the crash, and the run passed

Status: fixed.

A tester of the faults found it. A server has a segmentation fault, and dumps 300 MB of core. A kill, a power loss or a crash point cut the dump short, and the run passed, 4 times of 4.

[D-621](D-621-kill-during-an-exit.md)'s fix relies on SIGKILL leaving the status of an exiting process alone. Linux does replace the status of a process that is dumping core, and such a process shows no other sign of an exit.

Just before a kill, init now looks for `CoreDumping` in the status of the first process and of a supervised server, and reads the signal from `stat`. If the process then ends with SIGKILL, init judges that signal in its place.

The test is `as_root_a_fault_does_not_hide_the_crash_of_a_server_that_is_dumping_core` in `sandbox/tests/faults/exits.rs`.

A hard limit of 0 on a core's size was rejected. A correct store that raises its limit would get an error. And a dump first waits for the other threads whatever the limit, which takes long if the disk holds one.

Cost: a kill comes later by up to two reads of `/proc`, so the small risk in [D-623](D-623-server-answers-a-power-loss.md)'s cost now applies to the first process too. If Linux does not show the signal, the status is unknown and the run is `invalid`.
With root, a SIGSEGV or SIGFPE in the moment between the look and the kill is [counted at its delivery](A-5-helper-segfault-passes.md), and reported all the same. An abort in that moment is still lost.
A count of aborts would not say whose it was, and a helper may rightly abort as the kill takes its parent. That case is [D-484](D-484-crash-point-at-a-panic-message.md)'s: a kill a moment earlier would have prevented the crash.
