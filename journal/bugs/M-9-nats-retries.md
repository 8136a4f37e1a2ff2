# M-9 With retention, NATS was blamed for the adapter's own retries

Status: fixed.

A `nats-log` run with `retention` and pauses ended with a `duplicate`, "although producers are idempotent". The adapter repeats a send with the same `Nats-Msg-Id`, and NATS limits its duplicate window to the stream's `max_age`.
A copy that waited at a paused server arrived after that window.

No window can be long enough there, since a copy can wait for any time. So with both `retention` and `idempotent` the adapter publishes once. The test is `a_send_is_not_repeated_if_retention_shortens_the_duplicate_window`.
The cost: such a plan has more unknown sends, and does not test how NATS recognises a repeat.
