# D-622 A process beside the server had a segmentation fault at each restart, and the run passed

Status: fixed.

This is the case that [D-480](D-480-restart-behind-a-shell.md) left, and a review of that entry found it. With `sh -c "engine & proxy & wait"`, only the proxy listens on `store.port`. Init inherited the engine, sent it SIGTERM, and ignored how it ended.

A process that init has itself asked to stop now counts as crashed if it ends with `SIGSEGV` or `SIGFPE`, which are never deliberate. `store.expected_exits` can declare it, as any other.

The test is `a_helper_may_answer_sigterm_with_an_error_but_not_with_a_segmentation_fault` in `sandbox/tests/faults/lifecycle.rs`.

Since [J-5](J-5-helper-abort-passes.md) an abort counts too. An exit code of such a process is still not judged. Its server has stopped by then, and a correct helper may exit with an error when it loses its server. A plan names no other process of the store,
so nothing tells that helper from a faulty engine, and to judge either is to blame the other. Data that such a stop loses is still found by the checker.
