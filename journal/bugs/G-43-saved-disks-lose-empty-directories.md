# G-43 Saved disks lost empty directories outside `/data`

Status: fixed.

An independent test of the operator's tools found it. A correct store that needs one under `/var` was blamed when it started from its own saved disks. Only `/data` was searched for them. The fix of [B-409](B-409-saved-disks-silently-partial.md) saves every directory, and `a_saved_disk_is_whole_or_its_run_does_not_pass` has one under `/var`.
