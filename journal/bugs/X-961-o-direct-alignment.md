# X-961 `O_DIRECT` needed no alignment, on both engines

Status: fixed.

- **Found by** a review.
- **How it showed.** Both disks accepted a misaligned write that ext4 refuses, which hides one in a path of recovery.
- **Cause.** The flag was kept and ignored.
- **Fix.** An offset or a length that is no multiple of 512 gives `EINVAL`. The simulator also checks reads and the buffer's address. The FUSE daemon sees no address, and the kernel may shorten a read, so it checks only writes.
- **Test.** `no_name_moves_between_mounts_and_a_direct_transfer_must_be_aligned`, and `as_root_a_direct_write_must_be_aligned`, whose control is real ext4.
