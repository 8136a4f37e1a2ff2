# G-614 A queue that delivers nothing during the load passes

Status: fixed.

An independent test of the models found it. An at-least-once queue told every dequeue of a 20 s load that it was empty, with about 1,000 messages waiting, and delivered them in the drain. The run passed, although it tested no delivery, acknowledgement or redelivery under its faults.

Any `ok` dequeue counts as a read that was served, and towards `min_success`. No rule asks for a delivery during the load, as `log` and `watch` do.

A dequeue that returns a message is now one of a queue's [obligations](../obligations.md), owed after each heal. An empty answer is legal, so a queue that delivers nothing for `ready.heal` is `invalid`, and is not blamed.

Test: `as_root_a_queue_must_deliver_during_the_load`.
