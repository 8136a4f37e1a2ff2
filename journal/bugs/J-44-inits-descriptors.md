# J-44 A store might reach the host through a descriptor that init keeps

Status: disproved.

A review of the journal listed it, from [S-1](S-1-image-working-directory.md). Init keeps the parent cgroup and the folder of the run's directory disks open.

A process gets another's descriptor by inheritance, over a socket, through `/proc`, or with `pidfd_getfd`. The store's are closed before its `exec`, and init sends it none. The last two need the right to trace init, which has capabilities that the store lacks, and as root another user too.

`a_running_store_can_neither_open_nor_copy_a_descriptor_of_init` in `sandbox/tests/faults/host_files.rs` tries both, with and without root. No code changed.
