# W-46 Before Linux 7.0, a store in a local run could open a vsock socket

Status: fixed.

A review of the limits found it. [D-434](D-434-vsock-before-linux-7.md)'s filter, which denies `io_uring` and the 32-bit `socketcall`, applied only on a fleet. `SECURITY.md` promises that no store reaches the host's network.

A local run's agent and `faultline conform` apply it too. `FAULTLINE_ALLOW_UNCONFINED_VSOCK=1` lifts it there, and never on a fleet. A node that has no `io_uring` says so in its log.

The test is `as_root_a_local_run_denies_rings_there_too_unless_its_user_allows_them` in `e2e/tests/fleet/start.rs`, which failed before the fix. It sees made-up files of `/proc`, and opens no socket.

Cost: on such a machine a store that needs a ring does not start until its user allows that, and one that can do without is tested without.
