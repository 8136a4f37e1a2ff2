# B-711 A script that waited for a file operation got a disk that sees none

Status: fixed.

An independent test of the faults found it. A script waited for `fsync *` and had no disk fault. The event never occurred, in 6 runs of 6, and nothing said why.

The disk was chosen from the kinds of fault alone, and only the FUSE disk sees file operations.

A pattern that can match only a file operation also chooses that disk. One that begins with `*` does not, since it may be meant for the log on a machine without FUSE, and a plan that names `ext4` keeps it. The test is `a_script_that_waits_for_a_file_operation_gets_a_disk_that_sees_it`.
