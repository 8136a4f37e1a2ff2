# N-22 After a disk error, a slow wrapper's exit was a crash

Status: fixed.

A server rightly exited on `EIO`, and its wrapper followed 1.5 s later. The first exit took the disk's note that an error had been returned, so the
second lacked it and the run was a `store-failure`.

The wrapper's exit now inherits that note, unless another server has listened on the port since. Leaving the note set until the next start would have
been simpler, but would have excused the crashes of every later server under a supervisor.

Test: `as_root_a_wrapper_that_exits_long_after_its_server_had_the_servers_disk_error` in `crates/platform/sandbox/tests/faults/lifecycle.rs`, whose
second case is the control.
