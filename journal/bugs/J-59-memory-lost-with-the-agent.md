# J-59 Memory that a kill would keep can be lost with the agent, while the node counts as only killed

Status: open.

A review of the journal found it (also W-45). It is what [D-437](D-437-recreated-node-lacks-shared-memory.md) and [D-438](D-438-mapped-pages-die-with-the-daemon.md) left.

**Small segments are settled.** One of up to 64 bytes was taken for a lock, since PostgreSQL has one. Now only PostgreSQL's own is, by its size and its first word, as read from PostgreSQL 15 (`sandbox/src/inside/boot.rs`).
The test is `a_node_that_has_lost_a_small_segment_of_data_counts_as_a_lost_disk` in `sandbox/tests/faults/recreation.rs`. Cost: if PostgreSQL changes that header, a restart of its agent counts as a lost disk.

**Left open:** init looks once more when its agent alone ends, but a segment or mapping that is made after the last poll is missed if init or the disk's daemon dies too.
`known_bug_j_59_a_segment_that_is_made_after_the_last_poll_is_not_lost_unnoticed_with_init` shows that. Init could trap `shmget` and shared `mmap`, which has not been tried. It would give every store on a kept disk the filter, and the tracing that goes with it.
