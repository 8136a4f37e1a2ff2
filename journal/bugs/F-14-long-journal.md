# F-14 With about 100,000 faults, the verdict waits an hour for a message that can't be sent

Status: fixed.

The questions that the controller puts to each checker have an interval for every fault. After about 13 hours they outgrew a message's 16 MiB, and the
controller retried that error for an hour.

The questions now go in pieces of 1 MiB. Each reply names the piece that the checker wants next, so a replacement checker gets them from the start.
The controller also gives up at once on a message that is malformed or too long.

The test is `the_questions_of_a_long_run_fit_in_messages_and_reach_a_checker_that_is_replaced_meanwhile`, in `live-check/src/questions.rs`. The
request `Conclude` has changed.
