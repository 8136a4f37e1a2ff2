# A-16 An optional step that missed the load made a correct store's run invalid

Status: fixed.

A drawn crash point lasted 34 ms. The nemesis took the drivers' reports to show a request in that time, and so counted the step. The record had none, and the verdict said "no request was outstanding during crash-point".
Two judges answered one question from different data, and the run paid for their disagreement.

The record now decides. A step that the plan does not ask for, and that the record shows no request in, counts as not reached. The nemesis's own answer only decides whether it tries a required step again.

Test: `an_optional_drawn_step_that_missed_the_load_counts_as_not_reached`.
