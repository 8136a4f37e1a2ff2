# G-140 A FIFO queue was blamed for delivering a message again whose `ack` had failed

Status: fixed.

- **Found by** an independent test of the clients.
- **How it showed.** A correct queue with receipts got a `duplicate` when its node was killed between a delivery and its `ack`.
- **Cause.** The delivery was recorded as `ok` before the `ack` was sent, which is right only for an at-least-once queue.
- **Fix.** A FIFO dequeue ends with its `ack`. It is `unknown` if that fails, or ends more than `redelivery` after the dequeue began, or the driver dies meanwhile. Its value must still have been sent to that queue.
- **Test.** `a_fifo_queue_may_deliver_a_message_again_whose_acknowledgement_failed`, which failed before the fix.
- **Cost.** Such a dequeue's interval includes the `ack`, so it overlaps more operations.
