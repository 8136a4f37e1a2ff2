# G-9 An unreadable reply waited a second to be logged, and was lost with its driver

Status: fixed.

An independent test of the core found it. A driver logged a late answer's value, got an unreadable reply, and was killed 0.5 s later. The run passed.
Failures are logged in batches a second apart, since a broken client may fail at every request.

A driver's first failure that rules out a pass is now logged at once, and so is each unanswered operation.

Test: `the_first_lost_reply_does_not_wait_for_its_batch` in `driver`.

Cost: none. A driver that dies within that one commit still loses it.
