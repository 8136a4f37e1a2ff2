# A group whose reads hung was probed only by chance

Status: fixed.

**How it showed.** `a_group_whose_calls_hang_for_longer_than_the_limit_is_probed` failed once in CI. With 30 copies at a time on three cores it failed 31 times of 120, and the median run took 13.7 s for a limit of 2 s.

**Cause.** A group model's read may need its client's state, so it is never retried. During a pause the workload's ordinary steps stood in for the retries, and each chose its group at random. With 12 groups, one probe in about 45 read the hung one, and with 100 groups one in 370.
Blame needs six, and a wait that nobody asks for is released after a quarter of the limit. So the more workers a plan had, the likelier it was that such a store failure ended inconclusive, or was forgotten.

**Fix.** While the load is paused, every second step of a session enters the group that has waited longest, and takes the next turn. The other steps stay random, so that the other services are still asked. The same stress gives no failure in 120, and a median of 5.6 s.

**Test.** `a_paused_load_aims_its_steps_at_the_one_group_whose_reads_hang` counts requests, and not time.
