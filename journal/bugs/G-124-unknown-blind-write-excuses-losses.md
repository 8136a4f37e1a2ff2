# G-124 At `read-committed`, one unknown blind write excused every later loss of its key

Status: fixed.

An independent test of the core found it. A store rolled keys back to the value of a transaction that had timed out, and passed. This is [B-301](B-301-unknown-write-excuses-later-losses.md)'s mistake in another model.

Cause: the count of writes that the final reads lack took an unknown write to have no end, although reads had long shown its value. The first such read ends it (`checker/src/transaction/coverage.rs`).
The run is `invalid`, as it is with an acknowledged write, since the level allows any order.

Test: `an_unknown_blind_write_that_was_read_excuses_no_later_loss`, which failed before the fix.
