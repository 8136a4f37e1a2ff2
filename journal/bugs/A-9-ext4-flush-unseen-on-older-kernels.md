# A-9 Before Linux 6.5, a flush of an ext4 disk from outside went unseen, so a store that never syncs could pass

Status: fixed.

On an imitation of Linux 5.15, etcd with `--unsafe-no-fsync` passed its power losses while another process flushed its disk. The guard asked `cachestat` whether a file was still dirty, and took a missing
call for a yes. Before 5.19 `sync` is not trapped either, so one node's `sync` flushes every node's disk.

The guard now keeps an unsynced number in that file, and reads the file's block from the loop device's image, on every kernel. If that read fails, the power loss is unconfirmed. That run is now `invalid`,
and without the flushes it finds its violation. `faultline doctor` says if a kernel can't trap calls.

The test is `as_root_sabotage_a_disk_that_is_flushed_from_outside_on_linux_5_15` in `sandbox/tests/faults/disk.rs`.
