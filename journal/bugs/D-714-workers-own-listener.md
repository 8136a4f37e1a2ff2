# D-714 A store that stops at a disk error is blamed if a worker has opened a listener of its own

Status: open.

This is what [D-663's fix](D-663-worker-loses-the-servers-disk-error.md) leaves, and its author found it. Init notes the sockets on the port when it finds a supervised server. A worker then opens another with `SO_REUSEPORT`, and outlives the server, which stops at a disk error.
Init takes the worker for a new server and forgets the error. The exits of the worker and of the wrapper then count as crashes.

No fix was built. Noting the sockets at the server's exit would race with a supervisor that restarts it at once: the new server's crash could be excused, which is a wrong pass.
What is left to try is to note the sockets every 200 ms while the server lives, which narrows the case and does not close it, or to compare the worker's start with the server's exit.

Test: `as_root_known_bug_d_714_a_worker_with_a_listener_of_its_own_had_the_servers_disk_error` in `sandbox/tests/faults/lifecycle.rs`.
