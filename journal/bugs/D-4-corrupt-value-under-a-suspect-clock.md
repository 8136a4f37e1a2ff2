# D-4 A clock that had been caught out could still convict a long key of a corrupt value

Status: fixed.

This was found by reading. A stalled clock can place a read before its write. A live checker that has not yet been given the write then finds a value that nobody wrote. [R-8](R-8-clock-stalls-and-catches-up.md) checked violations
again under causal bounds, but not those that seem not to depend on time. The last check corrected them only for a key that it read again whole, which in a night's run it does not.

Every violated key that fits in `key_memory` is now checked again, whatever its anomaly. For a longer key, a corrupt value or an aborted read stands only if nothing in the whole record wrote the value, and no gap could hide its writer.

The second check also took a queue for drained once one dequeue of its drain had finished. It now asks whether the run's whole drain did.

Cost: after a contradiction, a group that is too long for `key_memory` is unknown even if it had a corrupt value.

Test: `a_long_keys_value_that_was_read_too_early_by_a_stalled_clock_is_not_reported_as_corrupt` in `analysis/tests/clocks.rs`, with its control.
