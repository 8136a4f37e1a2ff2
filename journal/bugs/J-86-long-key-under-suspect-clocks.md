# J-86 A long key's violation was withdrawn after one clock contradiction

Status: fixed in part.

A review found it. Once a clock has broken the drift limit, each violation must hold under causal bounds. That check needed the whole key, so a key over `key_memory` was `unknown` however stale its read was.

Such a register is now searched in windows of the widened record, and such a list or FIFO queue by its projection. The verifier confirms the witness against an excerpt with the widened times.

Test: `a_key_that_is_too_long_to_hold_keeps_its_violation_exactly_if_that_holds_under_causal_bounds`, in `analysis/tests/clocks.rs`.

Cost: two or three more readings of the record, in a run that has both a contradiction and a long violated key.

Still open:

- A long register is not searched again if the record also has a gap. No long key is tried under causal bounds until the run ends.
- A read that is stale by less than the causal bounds is legal under them. Nothing can tell it from the clock's error.
- A register's witness of over 100,000 operations, and a tangled history at snapshot isolation, were not worked on.
