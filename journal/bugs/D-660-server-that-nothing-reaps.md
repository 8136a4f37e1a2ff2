# D-660 The exit of a server that nothing reaps was missed, or dated by a later kill

Status: fixed.

A tester of the fixes found it, with the entrypoint `server & exec something`, whose first process never reaps the server. It showed in three ways:

- A correct store stopped at a disk error, and was restarted 30 s after the heal. [D-591's fix](D-591-kill-erases-an-unreaped-crash.md) dated the exit by that restart, past the excuse, and the store was blamed.
- A server aborted on a healthy disk, and was wiped 1.5 s later. The exit was dated within the wipe's excuse, and the run passed.
- A server had a segmentation fault, and a watchdog started another. No kill followed, so nothing noted the exit, and the run passed.

Init waited for the server's reaping, since only then does a pidfd give the status. It now wakes at the exit, reads the zombie's status from `/proc/PID/stat`, and goes on to look for the next server.
Linux shows 0 there to a reader that may not trace the process, as an init without root may not if the server is not dumpable. Init checks for that, and then waits up to 3 s for the reaping. After that the status is unknown.
Either way the exit is dated by itself.

The tests are the two with `that_nothing_reaps` in their names, in `sandbox/tests/faults/exits.rs`. The second reaches the wait only on a kernel that hides the status, or if `zombie_status` is made to return nothing.

Cost: an unknown status makes the run `invalid`, unless a fault excuses the exit. A wrapper that reaps its server over 1 s late, and then exits, now makes two exits, like any wrapper that outlives its server by that long.
So `store.expected_exits` must declare the server's own status too.
