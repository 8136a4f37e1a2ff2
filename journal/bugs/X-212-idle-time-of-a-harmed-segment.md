# X-212 A harmed segment's idle time was a stall, or else was load

Status: fixed.

- **Found by** an independent tester. It covers a review's R-103 and R-112.
- **How it showed.** A correct store with idle stretches did not survive one kill by the host. With less idle time, that time counted towards the plan's duration (R-103).
- **Cause.** A harmed segment owed, and earned, all of its time outside incidents.
- **Fix.** It owes and earns only the time that counts. Its `suspended_ns` does not come out of `tester.max_extension`.
- **Test.** `the_suspensions_of_a_harmed_segment_neither_count_nor_are_lost`.
