# D-704 A correct queue is blamed if hidden messages keep it full during the drain

Status: open.

A review of the fix of [D-607](D-607-drain-overfills-a-short-queue.md) found it. The drain leaves its canaries unacknowledged, and a sweep makes no room in a queue that is full of hidden messages.
A queue that holds one message, and hides it for 600 s where the plan's `redelivery` says 500 ms, got `store-failure`: "no enqueue of k0 succeeded within 4s". The plan is wrong there, and not the store, so the run should be `invalid`.

The drain gives up, as it should. But the controller then finds that every enqueue has failed for `store.ready.heal` (`controller/src/unanswered.rs`), and does not know that the drain itself filled the queue. No run passes by it.
To avoid it, set `workload.redelivery` to the store's own time, and `store.ready.heal` higher than that.

That case is fixed. A driver remembers, from one drain to the next, which canaries it has left unacknowledged and has not seen again, and does not list the failing enqueues of their queues. The drain is still given up, so the run is invalid.
The test is `as_root_a_queue_that_a_hidden_canary_keeps_full_is_not_blamed`, with `a_queue_that_refuses_enqueues_is_listed_if_its_own_canary_is_not_hidden` as a control.
Cost: a queue that never redelivers a canary, and also refuses every enqueue from then on, is `invalid` where it was a `store-failure`. From outside it looks like a full one.

To excuse every enqueue of the drain would also excuse an empty queue that refuses them all.

What is left: a message that was hidden by a dequeue with an unknown outcome, or by a driver that was then lost. The driver never learns its value, so it can't tell when it has come back. To excuse every queue that ever had such a dequeue would excuse most queues of a run with faults.

Test: `known_bug_d_704_a_queue_that_a_lost_delivery_keeps_full_is_not_listed` in `driver`. It shows the driver's list, and not a whole run.
