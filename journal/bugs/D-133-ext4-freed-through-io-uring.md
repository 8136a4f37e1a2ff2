# D-133 A store that outgrows an ext4 disk is blamed for stopping, if it frees the space through `io_uring` within 100 ms

Status: open.

A program got `ENOSPC`, and punched a hole in its file through `io_uring`. Init reported no full disk. It takes a sample before each system call that frees space ([N-8](N-8-small-disk-blamed-on-the-store.md)), and seccomp does not see a ring's requests. The FUSE disk is not affected.

A trap at `io_uring_enter` would see most of them, at the cost of a trap for all of such a store's I/O, and would miss a ring that the kernel polls. It was not built.

The test is `as_root_known_bug_d_133_a_full_ext4_is_noticed_although_io_uring_frees_its_space` in `sandbox/tests/faults/as_linux.rs`.
