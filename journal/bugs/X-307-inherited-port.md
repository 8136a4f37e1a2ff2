# X-307 The exit of a server that had inherited its port went unseen

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A supervisor opened the port and handed it to a server, which exited with 1. The simulated run passed, and the real one was a `store-failure`.
- **Cause.** The simulator took the last caller of `listen` for the server. The real engine takes the process that holds the port.
- **Fix.** `sim-kernel/src/server.rs` has the real engine's rule. It looks again whenever a listener is opened or closed, and when the server ends. Of several servers with `SO_REUSEPORT`, it now watches the first, as the real engine does.
- **Test.** A new row of `each_crash_is_reported_once_with_the_process_that_had_it`.
