# G-203 A failed `syncfs` was reported to one descriptor, and dropped the data of all

Status: fixed.

An independent test of the fix of [W-24](W-24-disks-lose-too-little.md) found it. A correct store's next `syncfs`, on its log, succeeded, and it got a violation.

That is [N-6](N-6-sync-error-one-descriptor.md)'s mistake again. Init lists the descriptors that are open on the disk at the failure, and fails the next `syncfs` of each, as Linux does. A copy that is made later, by `dup` or `fork`, is taken for a new one.

The test is `as_root_a_failed_syncfs_is_reported_once_to_each_descriptor_that_was_open` in `sandbox/tests/faults/as_linux.rs`, which failed before the fix.
