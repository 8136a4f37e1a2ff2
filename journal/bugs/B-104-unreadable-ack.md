# B-104 An unreadable answer to an `ack` was only counted

Status: fixed.

An independent test of the promises found it. An adapter answered `unreadable` to 20 acknowledgements, and the run passed. The driver took any error of an `ack` for a harmless one.

It is now a lost reply, which rules out a pass. A program's `ack` also counts as an operation, so the same holds if that answer comes late, or if the program exits or hangs instead.

Tests: `an_unreadable_answer_to_an_acknowledgement_is_a_lost_reply` in `driver`, and `an_ack_that_ends_in_a_crash_or_is_unreadable_after_its_timeout_has_lost_a_reply` in `adapters`.

Cost: none for a client that keeps to its timeout.
