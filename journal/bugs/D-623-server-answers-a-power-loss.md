# D-623 A server that exited at the death of its helper in a power loss was blamed for a crash

Status: fixed.

A tester of the faults found it. A supervised server exits with 1 when a pipe from an older process closes. With 100 idle processes between the two, about 1 power loss in 10 was reported as its crash.

A FUSE disk has init's second thread kill the store, at a power loss or a crash point. Linux signals the processes one by one, so the server could exit before its own signal came.
Init looked at the server only afterwards, and took that exit for one that [had begun before the kill](D-621-kill-during-an-exit.md).

The second thread now looks at the server just before it kills. After such a kill, init judges the server's exit only if it had begun by then.

The test is `as_root_a_servers_answer_to_the_power_loss_of_its_helper_is_no_crash` in `sandbox/tests/faults/exits.rs`.

A SIGSTOP before the kill was rejected, since a process's other threads run until one has taken it. A first attempt counted an exit as begun only once every thread was in it. That hid the crash of a server with a thread that waits for the disk,
so a thread's pending SIGKILL now counts too, also at a plain kill. `as_root_a_fault_does_not_hide_the_crash_of_a_server_whose_thread_waits_for_the_disk` shows that.

Cost: such a kill comes later by one read of `/proc` for each thread of a supervised server. That read holds the server's memory for a moment. If the server ends in just that moment with a mapped file still to write back,
the thread could wait for the disk that waits for it, and the node would be lost. [J-74](J-74-look-before-a-kill-waits-for-the-disk.md) fixed that.
Until [J-98](J-98-kill-waits-for-every-thread.md), a supervised server ran on after a crash point for 2 ms with no extra threads, 11 ms with 200 and 62 ms with 2,000, as measured with a debug build.
