# G-121 A log that lost its last commits at a restart often passed

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** At a restart a store undid the commits of the last 0.3 s. It passed 4 runs of 6.
- **Cause.** A `committed` read may lag until the last heal, so a loss shows only in a topic that has no later commit. Short topics were meant for that. But a topic's successor is long half of the time, and then keeps its place. After 3 s, 33 of the 39 undone commits were in long topics.
- **Fix.** Only half of a driver's topics outlast faults. Any other that has a commit retires when a send or a `consume` fails, and gets no more commits. The store is then caught in 7 runs of 8, each with one restart.
- **Rejected.** Keeping half of the places for short topics, which would create thousands of Kafka topics a minute.
- **Test.** `as_root_offsets_that_a_restart_loses_are_missed_in_a_busy_topic`, whose store passed 2 runs of 2 before the fix.
- **Cost.** More topics. One must be a tenth as old as the load, so a place has about 100 in six hours, and most faults of a long run retire none.
