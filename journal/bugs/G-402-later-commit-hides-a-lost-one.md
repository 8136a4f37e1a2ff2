# G-402 A log's later commit hides a lost one

Status: fixed.

- **Found by** a review of the documented limits. [G-121](G-121-only-long-topics-meet-faults.md) left it.
- **Cause.** A `committed` read may lag until the store has settled, and the next commit replaced a lost one before the final read. Half of the topics retired at a failure to keep their offsets, and the others showed nothing.
- **Fix.** For 5 s after any failed call, a member reads its group's offsets before it commits. If they are behind, the topic gets no commit until a node shows them, or they have had [settled reads](../settled-reads.md). No topic retires at a failure any more.
- **Test.** `as_root_offsets_that_a_restart_loses_are_missed_in_a_topic_that_outlasts_it`.
- **Cost.** One more read for each commit around faults.
