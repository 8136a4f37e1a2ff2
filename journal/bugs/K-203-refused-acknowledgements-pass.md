# K-203 A queue that refused every acknowledgement for longer than its limit passed

Status: fixed.

An independent test of the [obligations](../obligations.md) found it. An at-least-once queue refused every `ack` for 15 s after a restart, with a limit of 8 s. Its dequeues still returned messages, which met the obligation of a delivery.

A driver now reports a delivery only if its acknowledgement did not fail. So the nemesis holds the next fault, and stops waiting after the limit, which rules out a pass. The record has no acknowledgements, so the store is not blamed.

Test: `a_delivery_is_owed_until_one_has_been_acknowledged`.
