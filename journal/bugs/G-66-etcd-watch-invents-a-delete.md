# G-66 In etcd's report, a watch could invent the delete of an absent key

Status: fixed.

A test of the fix of [B-907](B-907-etcd-watches-skipped.md) found it. Every event counted as a known change, and as a read the delete was right, since the key was absent.

At the revision of an acknowledged write, only that write's steps are changes now. The case is in `a_reports_watches_are_checked`.

At the revision of a write that went unanswered, [the replay](../etcd-replay.md) needs one such write that made every event. The test is `a_watch_may_invent_no_deletion_at_the_revision_of_a_write_that_timed_out`.
