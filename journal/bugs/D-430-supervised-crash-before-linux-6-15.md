# D-430 Before Linux 6.15, a supervisor hid its server's crashes, and the run passed

Status: fixed.

A review of the limits found it. Init read a supervised server's exit status from a pidfd, which keeps it only since Linux 6.15. On an older kernel, such as Debian 12's, it dropped the exit and left no note. Before 6.9 it did not even see the exit, since it waited for a hang-up that a pidfd never gave.

Init now tries a pidfd on a child of its own. If that keeps no status, init traces the server, and reads the status at the stop that each thread makes as it exits. Other processes are still ignored, so helpers may fail and a supervisor may restart its server in good order. If the server can't be traced, its status is unknown. That makes the run `invalid`, and is no store failure.

| Rejected option | Why |
| --- | --- |
| Read `/proc/PID/stat` of the zombie | The supervisor's own `wait` races with it |
| Process accounting, or netlink's process events | Both need root |
| Make every end without a status `invalid` | A wrapper's server ends at each `restart` action, and Patroni restarts PostgreSQL by design |

The tests are `before_linux_6_15_*` in `sandbox/tests/faults/exits.rs`. A seccomp filter makes the pidfd's request fail as it does on an old kernel. No real old kernel has been tried.

Cost, only on such a kernel: each signal to a supervised server passes through init, and every node has the traps that tracing needs.
