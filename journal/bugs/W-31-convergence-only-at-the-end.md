# W-31 `eventual` checks convergence only after the last heal

Status: fixed.

A review of the documents found it. The other half of that report, about restores, [is fixed](W-31-restore-hides-other-losses.md).

A replica that stayed wrong for far longer than `converges_within`, with no fault in force, passed if a later restart repaired it. Only the final reads were settled ones.

Retired keys are now sampled at every replica during the load, and one whose replicas keep disagreeing gets [settled reads](../settled-reads.md) at once. `ttl` gets the same for a value that does not expire.

The test is `as_root_a_replica_must_converge_between_faults_too`. Its store gave the wrong answer only to calls named `read`, and the right one to a `settled-read`, which an adapter must treat alike. It now gives it to both.
`as_root_a_replica_that_lags_only_under_load_passes` is the control.
