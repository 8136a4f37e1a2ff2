# K-508 Before Linux 6.15, a fault could hide the crash of a supervised server

Status: fixed.

Running the sandbox's tests on Debian's Linux 6.1, under QEMU, found it. A server exited with an error while one of its threads waited for a stalled disk, so it could not end. A power loss then ended it, and nothing was reported.

Before a kill, init asks whether the server has begun to exit. It skipped that for a traced server, and on such a kernel every supervised server is traced. It now asks for both.
`as_root_a_fault_does_not_hide_the_crash_of_a_server_whose_thread_waits_for_the_disk` also runs on the imitation of an old kernel.
