# X-903 In etcd's report, a put that timed out could have any revision

Status: fixed.

An independent tester found it. The revision that a read showed for such a put could be another write's, above the reply's own, or one that the store had passed before the put was sent. Members that have diverged look so, and the report passed.

Cause: only answered requests were put in order, and each key was checked by itself.

Fix: [the report is replayed](../etcd-replay.md) revision by revision, and each revision needs exactly one write. That also finds a revision that rises with no write, and wrong versions and counts. A read of keys alone no longer makes a report `unknown`, since the replay checks it.

Tests, in `analysis/tests/other_tools/etcd_replies.rs`: `a_put_that_timed_out_has_a_revision_of_its_own`, `a_revision_rises_only_by_a_write_and_once_for_each` and `versions_and_counts_are_checked`.

Cost: a report that begins past revision 1 is `unknown`, and one that lacks a client's writes is a violation, as it is to etcd.
