# J-97, J-114, W-89 Some witnesses were never checked for minimality

Status: fixed, but for the part of W-89 that no tester can decide.

- **Found by** a review of the journal and the documents.
- **Cause.** Each model's checker minimized its own witnesses, and only `faultline-verify` checked that, after the run. Where the two searches disagreed, the check had been switched off: for a bank or a counter of over 16 operations, and for a run
  with a suspect clock (J-97). Where they disagreed by mistake, as twice for transactions (J-114), a witness with an operation to spare was reported.
- **Fix.** The verifier cuts every confirmed witness down before it is reported, and `faultline-verify` repeats the same test. After a clock has broken the drift limit, it widens the violated keys as the run did. [The decision](../minimal-witnesses.md) has the options.
- **Tests.** `a_witness_with_operations_to_spare_is_cut_down_and_explained_again`, `a_counter_of_over_16_operations_has_a_minimal_witness`, and `a_loss_under_a_clock_that_breaks_the_drift_limit_is_shown_as_it_is_exported`, which now also checks minimality.
- **What is left of W-89.** An own model whose states multiply, such as a list, still keeps writes that are probably needless. `one_step_among_factorially_many_decides_whether_a_witness_is_closed` shows why no search can do better.
