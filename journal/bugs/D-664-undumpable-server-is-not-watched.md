# D-664 Without root, the crash of a supervised server that is not dumpable passed

Status: fixed.

A tester of the fixes found it. The server called `prctl(PR_SET_DUMPABLE, 0)` before it listened, and had a segmentation fault under a restart loop. With Faultline run as an ordinary user, 4 runs of 4 passed.

Init finds the server by the links in `/proc/PID/fd`. For such a process that directory belongs to the host's root, and init skipped it, so it never watched the server.
Init now falls back on `/proc/PID/fdinfo`, which it may read as the owner of the user namespace, and matches the socket by its mount and inode.

That needs Linux 5.14. On an older kernel an init without root still does not find such a server, and the run is `invalid` (D-695).

The test is `a_supervisor_does_not_hide_the_crash_of_a_server_that_is_undumpable_from_its_start` in `sandbox/tests/faults/exits.rs`. It shows the bug when `as_root_runs_all_else_again_without_root` runs it.
