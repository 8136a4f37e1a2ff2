# R-8 A clock that stalled and caught up gave a false violation, even after it had been caught

Status: fixed. Also reported as P-10.

One driver's clock stood still for 10 ms once a second, and then ran fast until it was right. A correct store got `violation`, although the same result counted that clock's contradictions.

Only the stretch between two exchanges that contradicted each other was distrusted. The stalls that fell between two exchanges misplaced operations by 10 ms, under bounds of 0.2 ms.

If any stream has a contradiction, each violated key is now checked again at the end of the run, with every operation widened to its causal bounds (`analysis/src/streaming/recheck/clocks.rs`). A violation that holds is reported,
and otherwise the key is unknown. All streams are widened, since an exchange can't show which of its two clocks was wrong, and a reference that strays misplaces every driver whose exchange misses that.
The whole key is checked again, and not only the witness, since an operation that the witness leaves out may be misplaced too.

Costs: after one contradiction, a read on a shared key that is stale by under about 0.2 s gives `unknown`, where it gave `violation`. So does a violation of a key that is too long for `key_memory`, unless it
does not depend on time. Such a run reads its record once more. Every operation carries 6 more bytes in memory, which were padding. An excursion that no exchange of the whole run meets is a true limit.

Test: `a_clock_that_was_caught_stalling_convicts_nobody_when_it_stalls_between_two_exchanges` in `analysis/tests/clocks.rs`, beside three controls in which a violation is still reported.

The first fix still restored a `corrupt-value` that had been confirmed during the run, as [O-3](O-3-abandoned-violation.md) does. But a stalled clock can place a read before its write, and a checker that has not yet
been given that write finds a value that nobody wrote. It also dropped the other kinds in silence, so an abandoned run said nothing of a violation that it had printed. After a contradiction no violation is restored now,
and the result has a reason that counts them. Tests: `a_value_that_was_read_too_early_by_a_stalled_clock_is_not_restored_as_corrupt` and `a_result_says_that_a_confirmed_violation_was_left_out_because_of_the_clocks`.
