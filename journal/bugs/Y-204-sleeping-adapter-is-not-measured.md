# Y-204 An adapter that slept passed if its measurement ended early

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An adapter that slept 0.3 s before each call sent 37% of the load, and passed with `ready.heal = "2s"` or with 3 keys.
- **Cause.** The measurement reported only after 4 delayed calls. It ended in silence at a call of over an eighth of `ready.heal`, or when the final reads ran out.
- **Fix.** It now reports whenever it ends, if most calls were delayed and each delay is at least half of the load's mean call. A call may take twice that mean while the measurement has used under half of `ready.heal`. One that is cut short before it has sent anything counts as delayed.
- **Tests.** `neither_a_short_limit_nor_few_final_reads_hide_an_adapter_that_waits`.
- **Cost and limits.** A program that sleeps after the reply, for over half of `ready.heal`, still looks like a slow store. On a starved host such a run at first still passed, which was [Y-601](Y-601-made-up-load-waives-min-rate.md).
