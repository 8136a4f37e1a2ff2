# G-222 A store that holds an adapter's `prepare` meets any recovery objective

Status: fixed.

An independent test of the fix of G-207 found it. A store held the adapter's `prepare` for 4.5 s after a fault, and the run met `objectives.recovery = "1s"`. The time in which a client prepares its key is taken for the tester's own, and is not charged to the store.

The fix of G-123 had closed this case, and the fix of G-207 opened it again. The build from before both also passes.

The tester cannot see what a slow `prepare` waits for, but a new adapter has no broken connection and no backoff. So the second and third checks each start a new one, and ask it as well as the `readiness` commands (`Operator::ready_afresh`).
The third check's time includes the program's start, so a program that is slow to start blames no store.

The tests are `as_root_a_store_that_holds_the_adapters_prepare_misses_the_limit_on_recovery` and its control, `as_root_an_adapters_own_backoff_is_no_slow_recovery`.

Cost: two more starts of the adapter's program in a recovery that is late. A hold that is shorter than twice such a start is not seen.

A hold that ends within 1 s of the limit is not counted. A review showed that a new adapter's slow start could otherwise be taken for one.
