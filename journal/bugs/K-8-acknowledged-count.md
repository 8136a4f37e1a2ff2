# K-8 `writes.acknowledged` was wrong

Status: fixed. Also reported as P-13.

It was 0 for every at-least-once run, and too low for any run with a violated key.

A write was counted when it was placed in an order. An at-least-once queue has no order, and a stuck key's order stops. It is now counted as the record is read, with the other statistics of the traffic.
`writes.unobserved` still comes from the orders, so in a run with violations its share is a lower bound.

The first fix left it at 0 for every group model, even beside 214 lost messages. There it now counts a log's messages, and the other models' operations that wrote.

Tests: `every_acknowledged_write_is_counted_whatever_becomes_of_its_key` and `a_group_models_acknowledged_writes_are_counted` in `analysis/tests/long_runs.rs`.
