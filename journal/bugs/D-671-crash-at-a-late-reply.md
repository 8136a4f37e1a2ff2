# D-671 A program that crashed at a late reply had not lost a reply

Status: fixed.

A tester of the clients found it by reading. A program's exit or nonsense ruled out a pass only if the driver was still waiting for some operation. So a crash at a damaged reply that came after the timeout could pass, if nothing else was in flight.

Every unanswered operation now counts. The exception is a program that has been sent `close`, which may exit: an operation that it then leaves unanswered is reported as overdue, as before.
The tests are `a_late_answer_that_is_unreadable_or_a_crash_has_lost_a_reply` and `a_program_that_exits_at_close_has_lost_no_reply_of_an_operation_that_was_given_up`.
