# B-108 `--fail-fast` does not stop at a corrupt delivery from an at-least-once queue

Status: fixed.

An independent test of the promises found it. A corrupt delivery from an at-least-once queue is confirmed only after the whole load and the drain. `--fail-fast` does not stop, and the live view says "no violation so far".

What it takes: plain use.

Such a queue has no order that could get stuck, so nothing made it a suspect. Its shard now does so for a delivery that is no payload, or whose enqueue failed (`analysis/src/streaming/deliveries.rs`), and the usual recheck confirms it.

The test is `an_at_least_once_queue_is_violated_as_soon_as_an_unexplained_delivery_has_ended`. A shard remembers at most 131,072 failed enqueues. A delivery of an older one, or of another queue's message, is still found only at the end.
