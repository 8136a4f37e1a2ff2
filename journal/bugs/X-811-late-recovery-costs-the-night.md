# X-811 One late recovery on a starved machine cost the night

Status: fixed where starvation explains the delay. It is also R-118.

- **Found by** a review, and by an independent tester at full size. One machine lost 65 to 70% of its CPU time, the store twice took 40 s to be ready, and one final read took 31.7 s.
- **Cause.** Any success after the limit made the run `invalid`, and nothing tried it again. The live view did not say so.
- **Fix.** If the store [waited for a processor](../starved-time.md#a-late-success) for as long as it was late, the nemesis voids the batch and repeats it, and a final read counts. The result lists each case. If a starved recovery is far too late for that, the live view says at once that the run can't pass.
- **Tests.** The golden `availability/late_recoveries.txt`, and `a_late_recovery_is_tried_again_only_if_the_store_waited_for_cpu_time_and_only_a_few_times`.
- **Still open.** A miss that only a network failure, a stalled disk or a starved driver explains is not tried again, and neither is one with no episode before it. Such a run is `invalid`, as before.
