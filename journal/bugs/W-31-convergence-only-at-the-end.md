# W-31 `eventual` checks convergence only after the last heal

Status: open.

A review of the documents found it. The other half of that report, about restores, [is fixed](W-31-restore-hides-other-losses.md).

A replica that stays wrong for far longer than `converges_within`, with no fault in force, passes if a later restart repairs it. Only the final reads are settled ones.

No fix has been tried. The drivers would have to read retired keys in the load's quiet times, and know that no fault or restart fell within `converges_within` before each read. Today they learn that only after the last heal.
`max_staleness` catches such a store, if it promises one.

`as_root_known_bug_w_31_a_replica_must_converge_between_faults_too` is expected to fail.
