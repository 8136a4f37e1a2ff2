# B-212 The verifier rejected a run whose violations were rightly withdrawn

Status: fixed.

An independent test of the verdict found it. The host killed an in-memory store, and `faultline-verify` said that the untouched result miscounted.

The evidence has a witness for each withdrawn key, and the result counts that key as unknown. The verifier accepts that of a run that has a reason of the verdict `unknown`, and still prints how many keys have a witness.

Cost: the verifier does not judge attribution, so it would accept a result that was edited from `violation` to `invalid` in just that way. It still rejects such a pass.

Test: `as_root_the_verifier_confirms_a_run_whose_violations_were_withdrawn`, in `e2e::runs`.
