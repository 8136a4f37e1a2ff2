# G-210 A FIFO queue's second delivery passes if its `ack` is refused

Status: open.

An independent test of the fix of [G-140](G-140-fifo-redelivery-after-a-failed-ack.md) found it. That fix caused it: a delivery whose `ack` fails is `unknown`, even if its message had been taken for good before. It was kept, since it ends a false blame under plain kills.

A driver remembers the last 65,536 messages that it took, and records such a delivery of one as `ok`. `a_refused_acknowledgement_does_not_hide_a_second_delivery` failed before that.
What is left is a message that another driver took. The checkers would have to compare the value, which the record has, with every driver's deliveries. That is untried.

[Its test](../../tests/known-bugs/connectors/known_bug_g_210_refused_ack_hides_a_fifo_duplicate.py) is expected to fail.
