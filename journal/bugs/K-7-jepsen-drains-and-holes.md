# K-7 Jepsen files gave false losses after a drain, and passed with visible holes

Status: fixed.

The reader had one flag for "drained", set if every drain was acknowledged. So a message that was enqueued after the drain, or into a queue that had none, was called lost.
It also paired a `:fail` or an `:info` with its process's open invocation without comparing them, and called an invocation unknown if its process invoked again. Both show missing lines.

A queue is now drained only if it had a drain that began after its last acknowledged enqueue ended (`history/src/edn/drains.rs`). A process that invokes again without a
completion is a gap. So is a `:fail` or an `:info` with another function or key, or a `:fail` with another value (`history/src/edn/gaps.rs`).

A first version kept one flag for the file, so one queue with no drain hid a real loss in another, which had been caught before. The checker and the verifier now ask of each queue. A file with an undrained queue still can't pass.

That version also showed no loss in a queue with an acknowledged enqueue after its last drain, even of an earlier message. The reader now says when each queue's last drain began, and a message is due if its enqueue had ended by then.

Tests: `a_file_is_drained_only_if_each_queue_had_a_drain_after_its_last_enqueue` and `a_process_that_skips_a_completion_shows_a_gap` in `history/tests/history/edn.rs`, and
`a_drained_queue_shows_its_loss_although_another_was_not_drained` and `a_drain_shows_the_loss_of_an_earlier_message_although_an_enqueue_follows_it` in `e2e/tests/check/contract.rs`.
