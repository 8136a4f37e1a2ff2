# G-202 A `syncfs` of another file system saved the node's disk

Status: fixed.

An independent test of the fix of [W-25](W-25-host-sync-saves-ext4.md) found it. A store called `syncfs` on `/`, which does not hold its log, and passed a power loss.

Init ignored the call's descriptor, as it always had on the FUSE disk. It saves the disk only if the descriptor is on it (`sandbox/src/inside/syncfs.rs`), or if the process hides its descriptors, which it can only without root.

The test is `as_root_syncfs_of_another_file_system_saves_nothing` in `sandbox/tests/faults/as_linux.rs`, which failed before the fix.
