# X-904 In etcd's report, an absent key could be deleted

Status: fixed.

An independent tester found it. `Deleted: 1`, or a watch's delete event, was not taken to show that the key had been present. So a deleted key that came back passed if a delete was the first to meet it.

Cause: a register's delete has no result.

Fix: [the replay](../etcd-replay.md) checks each deletion against the state before it. A count of deletions other than 0 or 1 is a violation too.

Test: `only_a_key_that_is_present_can_be_deleted`.
