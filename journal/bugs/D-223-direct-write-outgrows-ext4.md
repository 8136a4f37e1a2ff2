# D-223 A store whose direct write outgrew an ext4 disk was blamed for stopping

Status: fixed.

With 1.5 MiB free, a write of 2 MiB with `O_DIRECT` got `ENOSPC`, and init reported no full disk. [The fix of N-8](N-8-small-disk-blamed-on-the-store.md) relied on ext4 staying full until the store frees something. But ext4 gives back a failed direct write's blocks before the call returns.

Init now also counts `ENOSPC` at three of the kernel's tracepoints, for its own node alone: the ends of a direct write, of `fallocate`, and of a request through `io_uring` (`sandbox/src/health/refusals.rs`). That needs root, as ext4 does, and for a direct write Linux 6.4. A kernel without them has only the samples. The tracepoint for `io_uring` does not name the file, so a write to `/dev/full` through a ring would count too.

The test is `as_root_a_direct_write_that_outgrows_ext4_is_noticed` in `sandbox/tests/faults/as_linux.rs`. In the control, ten times the disk's size passes through it and nothing is reported.
