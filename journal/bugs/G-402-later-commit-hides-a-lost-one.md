# G-402 A log's later commit hides a lost one

Status: open.

- **Found by** a review of the documented limits. [G-121](G-121-only-long-topics-meet-faults.md) left it.
- **What it takes.** A store loses a group's offsets only in topics that outlast the fault: half of those in use, and any that is younger than a tenth of the load so far. The next commit replaces the lost one before the final read.
- **Why the checker can't help.** A `committed` read may lag until the last heal, so a read of the older offset is legal.
- **What is left to try.** Leaving one consumer group of each long topic without commits after a failure, which needs groups that the plan does not count. Retiring every topic at each fault would create thousands, and no topic would grow deep. No fix has been tried.
- **Test.** `as_root_known_bug_g_402_offsets_that_a_restart_loses_are_missed_in_a_topic_that_outlasts_it` is expected to fail.
