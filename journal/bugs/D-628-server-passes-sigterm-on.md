# D-628 A process got a second SIGTERM at once if the server had passed the first on

Status: fixed.

A tester of the faults found it. Behind `sh -c`, the process on `store.port` passes SIGTERM on to its engine, and exits. The engine needs 2 s to save, and gives up at a second SIGTERM. Init sent it one after 0.26 s, and the verdict was a violation.

[D-625](D-625-second-sigterm-off-the-port.md)'s fix waited for the rest only if a wrapper or a helper may have passed the signal on. The server's own handler did not count.

It now counts for the rest. The server's own time to stop, and the doubt about its exit, are as they were.

The test is `a_process_gets_no_second_sigterm_if_the_server_passes_the_first_on` in `sandbox/tests/faults/lifecycle.rs`.

Cost: D-625's now applies to such a server too. A restart takes up to 10 s longer if the server and another process both catch or block SIGTERM, and that process outlives the server without having been signalled. The tester's store, when its server keeps the signal to itself, now stops in 12 s.
