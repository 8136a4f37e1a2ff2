# X-201 Idle stretches used up the time for settled reads and early drains

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** Once idle time had taken the clock past `duration`, a diverged replica got no settled reads. The next fault repaired it, and the run passed.
- **Cause.** The tests for whether any load was left counted idle time and incidents as load.
- **Fix.** They ask [the account of the load's time](../account-of-time.md). Settled reads are also made after the load's planned end, for as long as a fault may follow.
- **Test.** `a_suspect_gets_settled_reads_after_idle_stretches_that_were_long_and_were_given_up`.
