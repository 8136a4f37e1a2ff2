# J-91 Before Linux 6.15, a supervised server that ended just after an `exec` made the run invalid

Status: fixed.

A review of the journal found it, in what [D-430](D-430-supervised-crash-before-linux-6-15.md) left. Init let go of every traced process at its `exec`, and traced the server again only at its next search, up to 200 ms later. An exit in between had no status.

The server now stays traced through an `exec`. The test is `before_linux_6_15_the_status_of_a_server_that_ends_just_after_an_exec_is_known` in `sandbox/tests/faults/exits.rs`, on an imitation of such a kernel.

The report had two more cases, in which `invalid` is the right verdict, since the kernel does not tell init how the server ended: a server that can't be traced before Linux 6.15,
and [one that is not dumpable](D-695-undumpable-server-before-linux-5-14.md) on 5.12 and 5.13 without root. Each run's reason names the cause.
