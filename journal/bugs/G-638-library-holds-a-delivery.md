# G-638 The libraries held an unacknowledged delivery for 30 s

Status: fixed.

An independent test of the clients found it. A correct queue that keeps its order refused every dequeue behind a delivery that the Python library still held, so its run was `invalid` with no fault.
G-640 is the same after a pause, where the delivery is late and the store got a `store-failure`.

A driver sends no `ack` for a late delivery, nor for one that it drops. Both libraries closed such a client only after 30 s, whatever the plan's `redelivery`. They now wait `redelivery_ms`, or 2 s in a copy that has had no `prepare`.
A new field in `dequeue` would have told every copy, and would have broken the earlier copies of the Python library, which pass all fields on to the client.

Tests: `test_a_delivery_that_gets_no_ack_is_held_for_the_plans_redelivery`, and its like in Go.

Cost: an `ack` that comes later than that fails, and its message comes again. A client that ships an earlier copy of a library keeps the bug.
