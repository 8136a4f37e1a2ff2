# B-404 Saved disks lost their symbolic links

Status: fixed.

An independent test of the operator's tools found it. A correct store found its data through `/data/current`. Started from its own saved disks, it was blamed for a store failure in 3 runs of 3.

Only regular files and empty directories were saved. The fix is that of [B-409](B-409-saved-disks-silently-partial.md), and hard links stay links too. The archive is unpacked with the store's own privileges, so a link gives it no more reach. The test is `every_file_link_mode_and_time_comes_back`.
