# B-419 Saved disks reversed the order of their files' times

Status: fixed.

An independent test of the operator's tools found it. A correct store that goes on from its newest file loaded its oldest, and was blamed in 2 runs of 2.

The newest file was packed first, and no time was restored. With the fix of [B-409](B-409-saved-disks-silently-partial.md), times are kept to the nanosecond.

Disks that were saved earlier have whole seconds, and the newest file first. So each file is dated just before the previous one of the same second, which restores their order. The test is `a_disk_that_was_saved_with_whole_seconds_keeps_its_files_and_their_order`.
