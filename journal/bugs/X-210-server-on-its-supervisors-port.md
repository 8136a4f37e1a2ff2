# X-210 A server's failure was not seen if its supervisor had opened the port

Status: fixed, but for [Y-502](Y-502-worker-with-one-connection.md).

- **Found by** an independent tester.
- **How it showed.** A supervisor opened the port and forked the server, as under socket activation or in a pre-forking server. The server exited with 101, or by its own SIGKILL, and the run passed.
- **Cause.** Init watched one process: the topmost holder of the listening socket.
- **Fix.** Init also watches each *worker*, which is a holder of that socket that is seen to accept. A worker's error code or forced end is judged as the server's is. The simulated kernel sees each `accept` itself.
- **Why not every holder.** A child that writes a snapshot, or serves one connection, inherits the socket too. Such a helper may fail, or be killed by its parent, in a healthy store.
- **Tests.** `sandbox/tests/faults/workers.rs`, with the helper as a control, and the scene `pre_forked` of `each_crash_is_reported_once_with_the_process_that_had_it`.
- **Cost.** Init lists `/proc` every 200 ms, and reads a new process's descriptors once.
- **Limit.** A worker that ends within 200 ms of its first connection is missed, as a supervised server is. Before Linux 6.15 a reaped worker's status is unknown, so a store that replaces its workers is `invalid` there.
