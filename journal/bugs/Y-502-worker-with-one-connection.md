# Y-502 A worker that accepts one connection as it starts is not watched

Status: open.

- **Found by** an independent tester of the fix of [X-210](X-210-server-on-its-supervisors-port.md).
- **How it shows.** A supervisor forks a worker when a client waits. The worker accepts that client, serves it for 2.5 s and exits with 101. A real run passes, and a simulated one sees the crash.
- **Cause.** From `/proc`, such a worker looks like the child of a server that forks for each connection, which may fail in a healthy store.
- **What to try.** Learn who calls `accept` from a tracepoint or a trap.
- **Test.** `known_bug_y_502_the_failure_of_a_worker_that_accepts_one_connection_as_it_starts_is_seen`.
