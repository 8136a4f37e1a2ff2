# G-210 A FIFO queue's second delivery passes if its `ack` is refused

Status: open.

An independent test of the fix of [G-140](G-140-fifo-redelivery-after-a-failed-ack.md) found it. That fix caused it: a delivery whose `ack` fails is `unknown`, even if its message had been taken for good before. It was kept, since it ends a false blame under plain kills.

A driver remembers the last 65,536 messages that it took, and records such a delivery of one as `ok`. `a_refused_acknowledgement_does_not_hide_a_second_delivery` failed before that.
If it did not take the message itself, it asks the other drivers, and compares their times with its own by the skew bounds (`driver/src/taken.rs`). The test is `a_refused_acknowledgement_does_not_hide_a_message_that_another_driver_took`.
That costs one request to each other driver for each failed `ack`, and the worker waits for up to 0.5 s.

What is left is a message that a driver took which has since been lost, or has taken 65,536 more. The checkers would have to compare the value, which the record has, with every driver's deliveries. That is untried.

`known_bug_g_210_a_refused_acknowledgement_does_not_hide_a_message_that_a_lost_driver_took` is expected to fail.
