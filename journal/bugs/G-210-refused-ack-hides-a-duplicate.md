# G-210 A FIFO queue's second delivery passes if its `ack` is refused

Status: fixed.

An independent test of the fix of [G-140](G-140-fifo-redelivery-after-a-failed-ack.md) found it. That fix caused it: a delivery whose `ack` fails is `unknown`, even if its message had been taken for good before. It was kept, since it ends a false blame under plain kills.

The first fix had each driver remember the last 65,536 messages that it took, and ask the other drivers after every failed `ack`. That missed an older message, and one that a lost driver had taken.

The driver now only logs the dequeue and its message. Whoever judges or exports the run looks in the whole record for a dequeue that had taken that message before this one began (`record/src/redeliveries.rs`).
If there is one, this dequeue is read as `ok`, and the checker and the verifier find an ordinary duplicate. The drivers' memory and their requests to each other are gone.

| Option | Why not |
| --- | --- |
| A new kind of reply in the history | Every reader of a history, and each stage of the incremental check, takes an `ok` operation to have had its effect |
| The driver asks a checker | The open dequeue holds the watermark back, so the checker could not know of the last second's deliveries |

Tests: `a_failed_acknowledgement_hides_no_delivery_of_a_message_that_had_been_taken`, `as_root_a_second_delivery_is_a_violation_although_its_acknowledgement_is_refused`, and three in the driver's `drain.rs`, which now require the event.

Cost: such a duplicate shows at the end of the run, and not during it. A FIFO run with any failed `ack` reads its record once more, on one thread, and so do its check, verification and export.
