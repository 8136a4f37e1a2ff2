# D-453 Three quick full disks got a store blamed for its exit at the first

Status: fixed.

A server in a restart loop exited at `ENOSPC`, as it may. With three full disks 0.3 s apart the run was a `store-failure`, and with two it passed.
A tester of the faults found it.

The nemesis kept two excuses for each node and cause, since it asks a node for its exits before each fault. But a node withholds the exit of a
supervised server for 1 s, so the excuse was gone before the exit was judged.

An excuse is now dropped only once the next one of its cause is 5 s old (`supervise/exposure.rs`).

Test: `an_exit_that_is_reported_late_is_excused_however_many_faults_have_followed` in `crates/run/nemesis/tests/excuses`.

Cost: the coordination store holds an entry for each such fault of the last 5 s.
