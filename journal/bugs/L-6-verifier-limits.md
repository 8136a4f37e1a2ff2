# L-6 `faultline-verify` could not confirm every witness, held a violated key whole, and did not check that a witness is minimal

Status: fixed.

**Concurrent enqueues.** The verifier searched every order of a queue's witness, so 30 concurrent enqueues exhausted its memory and the key was unknown. It now first bounds when each message entered and left
(`verifier/src/queue.rs`), which replaces the counting rule of [K-5](K-5-fifo-mass-loss.md). The search remains for what the bounds don't refute. In `verifier/tests/verifier/definition.rs`, `queues` shows by brute force that the bounds refute
nothing legal, and `bounds_alone_decide_a_whole_queue` that they miss nothing in a whole history. The first case is `the_verifier_confirms_a_witness_of_many_concurrent_enqueues`.
An older test took such a witness as its hopeless search, and now takes a legal queue of the same shape.

**Memory.** A violated key was held whole, as was any at-least-once queue: about 15 GiB for a night's hottest key. A witness of a key with over 100,000 operations is now confirmed against an excerpt that can excuse whatever the history
can (`verifier/src/excerpt.rs`), and such a queue is confirmed in parts. The tests are `a_long_key_is_not_held_whole` and `an_excerpt_confirms_nothing_that_its_history_excuses_and_nearly_all_the_rest`.
A register is still held whole if its excerpt excuses the witness, which takes the condition of a `cas` that is outside the witness's span.
No part of a legal history is confirmed by the bounds or against an excerpt in `verifier/tests/verifier/legal.rs`, whose values repeat.

The first fix still held a long key whole if it passed by a second pass or by a search of its whole history. Its order is now replayed while its operations are read (`verifier/src/long_order.rs`), at 16 bytes for each.
The test is `a_long_key_is_not_held_whole_to_replay_its_order`.

**Minimality.** `faultline-verify` now takes each operation out of each witness, and objects if the rest is still a witness (`verifier/src/minimal.rs`). That found [D-150](D-150-transaction-witness-not-minimal.md).
A wrong value is not cut down to a wrong revision, nor a cycle without clocks to one with them, since the shorter witness proves less. A run whose clocks broke the drift limit is exempt, since its witnesses are minimal for wider times
than the record's. The tests are `a_witness_is_minimal_exactly_if_no_part_of_it_is_a_witness` and `a_witness_with_an_operation_to_spare_is_not_confirmed`.

The cost: confirming a witness takes one more search for each of its operations, and a long key is read from `$TMPDIR` five times.

The first fix did not confirm an earlier build's folder if one of its witnesses was not minimal, as a transaction's often was, and so broke a promise of `docs/stability.md`. A folder now says in `evidence/terms.json`
that its witnesses are minimal, and only then is that checked.
