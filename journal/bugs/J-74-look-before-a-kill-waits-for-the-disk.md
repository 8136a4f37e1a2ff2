# J-74 Init's look at the store before a kill could deadlock with the FUSE disk

Status: fixed.

A review of the journal found it, in the cost of [D-623](D-623-server-answers-a-power-loss.md). A read of a process's `status` holds its memory. If the process ends just then, the reader writes its mapped files back.
Init's second thread made that read while the disk's daemon waited for its answer, so the node would have been lost. It was never seen in a run.

A third thread now makes the reads (`sandbox/src/inside/inspector.rs`). If it has not answered in 2 s, the second thread takes the server to have ended, and kills the rest, which frees the disk.
No file of `/proc` shows a pending signal without holding the memory, and a look after the kill is what D-623 removed.

The test is `as_root_a_crash_point_fires_although_the_look_at_the_store_waits_for_the_disk` in `sandbox/tests/faults/exits.rs`. The real race is too narrow to set up, so a preloaded library makes each such read wait for the disk.

Cost: one more thread for each node with a FUSE disk, and two more switches between threads before such a kill.
