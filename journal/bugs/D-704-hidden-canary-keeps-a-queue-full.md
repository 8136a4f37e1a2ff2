# D-704 A correct queue was blamed if hidden messages keep it full during the drain

Status: fixed.

A review of the fix of [D-607](D-607-drain-overfills-a-short-queue.md) found it. The drain leaves its canaries unacknowledged, and a sweep makes no room in a queue that is full of hidden messages.
A queue that holds one message, and hides it for 600 s where the plan's `redelivery` says 500 ms, got `store-failure`: "no enqueue of k0 succeeded within 4s". The plan is wrong there, and not the store, so the run should be `invalid`.

The drain gives up, as it should. But every enqueue had then failed for `store.ready.heal`, and nothing said that hidden messages had filled the queue. No run passed by it.

A driver now logs no wait for the enqueues of a queue that may hide a message. The drain is still given up, so the run is invalid. A queue may hide one if:

- a canary that this driver left unacknowledged has not come back;
- one of this driver's dequeues after the load had an unknown outcome;
- the checkers find an acknowledged message that it has not delivered. The controller asks them before the second try. That covers the load's lost dequeues, and those of a lost driver.

To excuse every queue that ever had a dequeue with an unknown outcome would excuse most queues of a run with faults, and to excuse every enqueue of the drain would excuse an empty queue that refuses them all.

Cost: a queue that never redelivers a message, and also refuses every enqueue from then on, is `invalid` and no `store-failure`. From outside it looks like a full one.
Not covered: a message that a lost driver had recorded as delivered and not yet acknowledged, or whose enqueue had an unknown outcome, if the store then hides it for far longer than the plan's `redelivery`.

The tests are `as_root_a_queue_that_a_hidden_canary_keeps_full_is_not_blamed`, and the three `a_queue_that_…_listed` in `driver/tests/driver/drain.rs`, of which one is the control. No test has the controller ask the checkers.
