# X-814 The pace of faults fell to a fifth, and nothing said so

Status: partly fixed. A fall is reported, and is not made up. One of the two falls was never traced.

- **Found by** an independent tester, in runs of 90 minutes on a fleet. The faults fell from 130 a minute to 23 while the controller's machine had no idle time, and in another run from 80 to 22 for the last ten minutes.
- **Cause.** The next episode waits for the drivers' reports, which pass through the controller. Whatever keeps the controller from running therefore delays every episode. A new checker had been put on its machine, and [its own work grew with the run](R-121-whole-log-read-again-and-again.md).
  The cause of the second fall is not known. A simulated night has no such fall at its end.
- **Fix.** The controller's work no longer grows, and its judgements of the whole run are limited and on another thread. The result has a note if the pace over five minutes was under a third of the run's median. It is no reason against a pass, since a plan promises no pace, and a correct store may be slow to serve.
- **Test.** `a_fall_of_the_pace_is_reported_unless_it_is_brief_or_the_load_was_suspended`.
- **Not covered.** A run whose pace is low for over half of its load has no note. Its count of faults shows that.
