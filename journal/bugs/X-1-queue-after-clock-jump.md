# X-1 After a forward clock jump, a NATS queue was said to have lost messages that it still held

Status: fixed.

A delivery went astray while the server's clock was 50 s ahead. NATS times a redelivery by the wall clock, so it hid the message until the true time caught up. The drain's canaries came after the heal and returned in 2 s,
which the drain took as proof that every earlier delivery had timed out.

The [search for missing messages](C-8-queue-blamed.md) now begins its limit only when the true time has reached the latest time that any node's clock showed, according to the fault journal.
If that is over 10 minutes after the last heal, it does not wait, and a queue that lacks a message is unknown.

The tests are `as_root_a_message_that_a_clock_jump_hides_for_longer_than_the_plans_limit_was_not_lost` and `a_message_is_not_called_lost_while_a_clock_fault_may_hide_it`.
The cost: a run that lacks a message waits out its last jumps, which are drawn up to 5 minutes.
