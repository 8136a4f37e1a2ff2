# K-5 A FIFO queue's mass loss was `unknown`, whatever the limits

Status: fixed.

5,000 dequeues timed out, 10,000 messages were acknowledged, and the queue then said that it was empty. The verifier ran out of memory on the witness, and with 8,000 the checker ran out of time while minimizing it.

Both searched for what only needs counting. The checker now builds that witness directly, with one message more than there are unknown dequeues, which is minimal by construction (`checker/src/fifo/mass_loss.rs`).
The verifier has its own counting rule (`verifier/src/queue.rs`), and searches only if that does not apply.

Test: `a_fifo_queue_that_lost_thousands_more_than_its_unknown_dequeues_took_is_violated` in `analysis/tests/long_runs.rs`, with controls that lose exactly as many as can be excused.
