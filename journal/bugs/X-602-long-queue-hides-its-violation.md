# X-602 A long FIFO queue's violation was only `unknown`

Status: fixed.

An independent tester found it. A queue delivered its first message again after 10 million operations, and the run was `unknown`. Just under that length the checker took 2.5 GiB. Lists had the same limit.

The live check only says that a key is stuck. Registers had excerpts and windows for the witness, but a list or a queue had to be held whole.

A list or a queue with over 100,000 operations, or over a quarter of `key_memory`, is now projected (`recheck/projection.rs`). One reading of the record picks the stuck window, the 256 replies before it and the undelivered messages. In a second, the verifier's `Excerpt` adds all that could excuse those, and the verifier confirms the witness against that. A projection that is legal counts for nothing.

The tester's run now ends with its duplicate, after 13.4 million operations and in 292 MiB, and `faultline-verify` agrees.

Tests, in `analysis/tests/long_runs.rs`: `a_list_or_a_queue_that_is_too_long_to_hold_gets_the_violation_of_its_whole_history` and `a_long_queue_is_held_to_what_it_did_long_ago`.

Cost: two readings of the record where there was one. The losses that follow the window are counted only up to 2 million undelivered messages, for all long queues together. A projection holds each unknown dequeue of its queue. If it shows no violation, a key that fits is still checked whole.
