# D-605 The run of a correct queue that was full as the load ended was invalid

Status: fixed.

A tester of [D-602's fix](D-602-key-fails-as-the-load-ends.md) found it, and that fix had caused it. A FIFO queue that refuses enqueues while it holds 100 messages, under a mix with more enqueues than dequeues, was invalid in 5 of 6 runs.

During the load, dequeues make room within milliseconds. The retries after the load sent only enqueues, so none could succeed.

Now a dequeue of the same queue follows each retry that fails (`driver/src/last_retries.rs`). A queue that takes no enqueue even so still makes the run invalid.
The test is `a_queue_that_is_full_as_the_load_ends_is_given_room_for_its_retry`.

Cost: if such a dequeue has an unknown outcome, it can explain one lost message of a FIFO queue, as one of the load or the drain can. So each driver has at most one in flight for a queue. Audit queues are not retried, and get none.
The other way was to drain, retry and drain again. That needs a second drain, which would leave its own messages undelivered if it gave up.
