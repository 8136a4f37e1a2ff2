# J-55 A socket's timeout was forgotten when the process that set it closed the socket

Status: fixed.

A review of the journal found it. A child that had inherited the socket timed out early on a slow clock with no deviation recorded, so it could be blamed for what followed.

Init knew a timeout by its setter and its descriptor's number. It knows it by the socket's inode, and keeps it while any process of the node has that socket (`sandbox/src/inside/clock/unconverted.rs`).
A `timerfd`'s interval had the same mistake. Those all share one inode, so an interval is kept while the node has any `timerfd` open.

The test is `a_sockets_timeout_is_reported_for_as_long_as_any_process_has_the_socket` in `sandbox/tests/faults/deadlines.rs`, which failed before the fix.

Cost: in a plan with `clock-rate`, init lists the node's descriptors once a second while there is such a timer.
