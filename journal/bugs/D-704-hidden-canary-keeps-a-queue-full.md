# D-704 A correct queue is blamed if hidden messages keep it full during the drain

Status: open.

A review of the fix of [D-607](D-607-drain-overfills-a-short-queue.md) found it. The drain leaves its canaries unacknowledged, and a sweep makes no room in a queue that is full of hidden messages.
A queue that holds one message, and hides it for 600 s where the plan's `redelivery` says 500 ms, gets `store-failure`: "no enqueue of k0 succeeded within 4s". The plan is wrong there, and not the store, so the run should be `invalid`.

The drain gives up, as it should. But the controller then finds that every enqueue has failed for `store.ready.heal` (`controller/src/unanswered.rs`), and does not know that the drain itself filled the queue. No run passes by it.
To avoid it, set `workload.redelivery` to the store's own time, and `store.ready.heal` higher than that.

No fix has been tried. To excuse every enqueue of the drain would also excuse an empty queue that refuses them all.

What is left: don't count a refused enqueue while its queue may hold a hidden message, which is a canary that has not come back or what a dequeue with an unknown outcome took. That has to be remembered from one drain to the next, and across the loss of a driver.

Test: `as_root_known_bug_d_704_a_queue_that_a_hidden_canary_keeps_full_is_not_blamed`.
