# D-663 A correct store that stopped at a disk error was blamed if a forked child held its listener

Status: fixed.

A tester of the fixes found it. A supervised server had forked a worker, and exited with 1 at a disk error. The worker or the wrapper exited a little later, and the store was blamed in 6 runs of 6.

Init remembers a server's disk error for the exits that follow, until another server listens. It took the orphaned worker, which had inherited the listener, for that other server.
[D-660's fix](D-660-server-that-nothing-reaps.md) made this common, since init now searches as soon as the server has exited. Before it, only a parent that reaped at once showed the bug.

Init now forgets the error only when it finds a socket on the port that the last server did not have. The worker is still watched, and its exit shares the server's error. The nemesis limits that excuse in time, as it does for any disk error.
A worker that opens a listener of its own with `SO_REUSEPORT`, after init has found its server, still looked like a new server, until [D-714](D-714-workers-own-listener.md).

The test is `as_root_a_worker_that_inherits_the_listener_and_its_wrapper_had_the_servers_disk_error` in `sandbox/tests/faults/lifecycle.rs`.
