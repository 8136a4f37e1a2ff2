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
