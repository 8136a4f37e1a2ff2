# D-714 A store that stops at a disk error is blamed if a worker has opened a listener of its own

Status: fixed.

This is what [D-663's fix](D-663-worker-loses-the-servers-disk-error.md) left, and its author found it. Init notes the sockets on the port when it finds a supervised server. A worker then opens another with `SO_REUSEPORT`, and outlives the server, which stops at a disk error.
Init took the worker for a new server and forgot the error. The exits of the worker and of the wrapper then counted as crashes.

The disk's daemon now tells init before it fails a request, and waits while init notes the sockets that are listening. None of those marks a new server. The store has yet to see the error, so a server that is started in answer to it can't be among them.

Two other ways were rejected, since each could excuse a new server's crash. Noting the sockets at the server's exit races with a supervisor that restarts it at once. Comparing the worker's start with the error would excuse a standby that was forked in advance.

Cost: an injected `EIO` waits for one reading of the node's table of sockets. To bound that, init is told of a fault's first error, and then of one in each 200 ms.
Init also notes the processes that ran then. One of those that begins to listen later may be a worker or a standby, so its exit within 10 s of the error is inconclusive.
One that was started after the error is a new server.

The tests are in `sandbox/tests/faults/lifecycle.rs`: `as_root_a_worker_with_a_listener_of_its_own_had_the_servers_disk_error`, and as a control `as_root_a_server_that_listens_only_after_a_disk_error_did_not_have_it`.
