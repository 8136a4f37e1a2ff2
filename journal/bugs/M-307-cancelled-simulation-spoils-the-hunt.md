# M-307 A simulation that a hunt had cancelled made the hunt invalid

Status: fixed.

An interrupted hunt of NATS counted a run as `invalid`: "no nemesis answered Finish".

- **Cause.** A cancelled run gives the nemesis 5 s to heal, and a store that recovers more slowly leaves a problem, which is a suspicion. That did no harm while only interrupts and `--fail-fast` cancelled runs. But a hunt on both engines cancels its last simulations, so a correct store could lose its pass.
- **Why 159 cancellations missed it.** They were of the reference store, which recovers in under a second.
- **Fix.** Of a cancelled simulation, a hunt heeds its failures, leads, unreadable replies, hangs and undecided keys, and not the problems of its end.
- **Test.** `a_simulation_that_is_cancelled_during_a_slow_recovery_does_not_count`.
