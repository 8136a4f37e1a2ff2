# X-209 A replica that was wrong in changing ways got no settled read

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A replica answered from either of two old copies. The next restart repaired it, and the run passed.
- **Cause.** A settled read needed the same replies for the whole time to settle, since a write that lands late may rightly change them.
- **Fix.** A suspect that is still unsettled after the store has been left alone for twice that time gets its settled reads, whatever its replies were.
- **Test.** `a_replica_that_is_wrong_in_changing_ways_gets_settled_reads_after_twice_the_time`.
