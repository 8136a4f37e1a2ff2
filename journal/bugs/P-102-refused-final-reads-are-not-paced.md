# P-102 A group's final reads were not paced while the store refused them

Status: fixed.

- **Found by** an audit's run of 3,000 operations, whose final reads made 97,000 more before they were given up.
- **Cause.** The final reads go as fast as the store answers, and a refusal comes at once. Each worker tried each step 12 times, and began again after 25 ms.
- **Fix.** A call that follows a refusal waits for a turn at the load's rate, or at 200 a second for each driver if that is more.
- **Rejected.** A longer pause after each failed try would leave the whole driver silent, which the verdict takes for a stall. Retrying one group at a time would ask for each of a long run's groups too seldom to blame the store.
- **Test.** `final_reads_that_are_all_refused_are_sent_no_faster_than_the_load`.
