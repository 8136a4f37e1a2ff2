# X-905 In etcd's report, a past revision could be refused as a future one

Status: fixed.

An independent tester found it. A compaction that was refused as "a future revision" was never checked, although a member whose revision has fallen behind answers so. A compaction that succeeded at a revision which the store never reached passed too, and so did a lease's grant with an old revision.

Fix (`etcd/past.rs`): a compaction or a read may not be refused as future once a reply has shown its revision. A lease's reply must be as recent as every earlier one. Each of these replies also shows a revision that the store had reached, for which [the replay](../etcd-replay.md) needs writes.

Tests: `only_a_revision_that_no_reply_has_shown_is_a_future_one` and `a_leases_reply_has_the_current_revision`.
