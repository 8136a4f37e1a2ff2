# D-133 A store whose buffered `write` outgrows an ext4 disk was blamed for stopping, if a ring that the kernel polls freed the space within 100 ms

Status: fixed.

A program got `ENOSPC`, and punched a hole in its file through `io_uring`. Init reported no full disk. It takes a sample before each system call that frees space ([N-8](N-8-small-disk-blamed-on-the-store.md)), and seccomp does not see a ring's requests. The FUSE disk is not affected.

On ext4, init now traps each `io_uring_enter` that submits anything, at the cost of a trap for each. A ring with `IORING_SETUP_SQPOLL` needs no such call. For that, init [counts the refusals themselves](D-223-direct-write-outgrows-ext4.md): those of `fallocate`, of a direct write, and of any request through a ring. The tests are `as_root_a_full_ext4_is_noticed_although_io_uring_frees_its_space` and `as_root_a_full_ext4_is_noticed_although_a_polled_ring_frees_its_space` in `sandbox/tests/faults/as_linux.rs`.

That left a plain buffered `write` beside a polled ring. No tracepoint of ext4's has that write's result. The one in its allocator also fires for a request that succeeds after a commit of the journal. The one at the end of every system call slows every program on the machine, so init uses it only once a node has asked for a polled ring. It traps `io_uring_setup`, and from then on counts that node's calls that fail with `ENOSPC`, but for those that mean a limit of the kernel's.

The test is `as_root_a_buffered_write_that_fills_ext4_is_noticed_although_a_polled_ring_frees_its_space`.

While such a node exists, each system call on its machine takes about 70 ns longer (265 in place of 196 for `getppid`). The count does not name the file, so a write to `/dev/full` counts too. It misses a write through a mapping or through `io_submit`, which fails in no system call.
