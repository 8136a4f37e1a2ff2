# W-43 A recorder checked its files through the page cache

Status: fixed.

A review of the documents listed it. A copy that the disk had stored wrongly still counted as one of a frame's two.

Before an audit reads a file back, it now drops the bytes that no audit has read yet from the page cache. For the file that is reread in rotation it drops all. They have been synced, so the kernel gives them up.
`O_DIRECT` would do the same, but would read all of a growing file from the disk each second, and some file systems refuse it. A drive's own cache is beyond either.

Test: `an_audit_reads_the_disk_and_not_the_page_cache` counts the bytes that the kernel reads from the disk. It failed before the fix.

Cost: a recorder reads each byte from its disk once, and one file of up to about 4 MiB each second. The effect on its syncs was not measured.
