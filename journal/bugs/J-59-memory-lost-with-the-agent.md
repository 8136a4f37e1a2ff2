# J-59 Memory that a kill would keep can be lost with the agent, while the node counts as only killed

Status: fixed.

A review of the journal found it (also W-45). It is what [D-437](D-437-recreated-node-lacks-shared-memory.md) and [D-438](D-438-mapped-pages-die-with-the-daemon.md) left.

**Small segments are settled.** One of up to 64 bytes was taken for a lock, since PostgreSQL has one. Now only PostgreSQL's own is, by its size and its first word, as read from PostgreSQL 15 (`sandbox/src/inside/boot.rs`).
The test is `a_node_that_has_lost_a_small_segment_of_data_counts_as_a_lost_disk` in `sandbox/tests/faults/recreation.rs`. Cost: if PostgreSQL changes that header, a restart of its agent counts as a lost disk.

**A segment or a mapping that was made after the last poll** was missed if init or the disk's daemon was killed. Init now traps `shmget`, and on a FUSE disk each writable shared `mmap`, and sets its marker before the call goes on (`sandbox/src/inside/volatile_state.rs`).
Without traps the marker is set from the start, and only init's orderly end clears it. Counting every killed init as a lost disk was the simpler rule, but would have cost each such kill a fresh cluster.

The tests are `a_segment_that_is_made_after_the_last_poll_is_not_lost_unnoticed_with_init` and `as_root_a_mapping_that_is_made_after_the_last_poll_is_not_lost_unnoticed_with_the_daemon`.

Cost: a store on a persistent directory now has a seccomp listener, for `shmget` alone. It is not traced for that, so a signal whose handler lacks `SA_RESTART` could end that one call with `EINTR`.
A read-only mapping that `mprotect` makes writable is still found only by the polls. A filter can't tell that call from the thousands that a runtime makes on its heap.
