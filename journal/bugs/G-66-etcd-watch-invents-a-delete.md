# G-66 In etcd's report, a watch could invent the delete of an absent key

Status: fixed.

A test of the fix of [B-907](B-907-etcd-watches-skipped.md) found it. Every event counted as a known change, and as a read the delete was right, since the key was absent.

At the revision of an acknowledged write, only that write's steps are changes now. The case is in `a_reports_watches_are_checked`. Such an event still passes at the revision of a write that went unanswered.
