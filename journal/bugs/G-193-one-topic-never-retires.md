# G-193 With `topics = 1`, a log that lost its last commits still passed

Status: fixed.

- **Found by** an independent test of the fix of [G-121](G-121-only-long-topics-meet-faults.md). A store lost 191 commits at 4 kills, and passed.
- **Cause.** Half of the topics outlast faults, and that was rounded up.
- **Fix.** It is rounded down.
- **Test.** `as_root_offsets_that_a_restart_loses_are_missed_in_a_busy_topic` also runs with one topic.
- **Cost.** With one topic and consumer groups, a topic outlasts faults only until it is a tenth as old as the load.
