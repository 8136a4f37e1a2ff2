# Y-604 A starved miss of `objectives.recovery` is not tried again

Status: fixed for a late readiness. Open if the store is ready in time and only its first write is late.

- **Found by** an independent tester.
- **How it shows.** On a busy host, one recovery of a correct store takes longer than that objective. The run is `invalid`.
- **Cause.** The nemesis repeats a late recovery only if it came near `ready.heal` (`nemesis/src/executor/late_recoveries.rs`).
- **Fix.** It also repeats a batch after which readiness missed the objective, if the store waited for a processor for that long. The verdict accepts the miss only if the batch is void, and each node that its faults fell on waited for as long itself, so that [Y-602](Y-602-another-nodes-wait-explains-a-hang.md) does not recur here. A note lists it.
- **Tests.** `a_recovery_that_misses_the_objective_is_tried_again_only_if_the_store_waited_for_cpu_time`, and three cases in the golden `availability/late_recoveries.txt`.
- **Still open.** The nemesis learns of a write only to within 350 ms, so repeating by that would repeat many recoveries that met a short objective. A heal in the middle of a script is not tried again either.
