# J-59 Memory that a kill would keep can be lost with the agent, while the node counts as only killed

Status: open.

A review of the journal found it (also W-45). It is what [D-437](D-437-recreated-node-lacks-shared-memory.md) and [D-438](D-438-mapped-pages-die-with-the-daemon.md) left.

Init looks once more when its agent alone ends, so a segment or mapping made after the last poll is missed only if init or the disk's daemon dies too. A segment of up to 64 bytes is always missed, since it is taken for a lock like PostgreSQL's.
`known_bug_j_59_a_node_that_has_lost_a_small_segment_of_data_counts_as_a_lost_disk` in `sandbox/tests/faults/recreation.rs` shows the second case.

No fix has been tried. To count small segments would make every restart of PostgreSQL's agent a lost disk. Init could instead save their bytes and make them again, and trap `shmget` and shared `mmap`.
