# L-7 faultline conform passed an adapter that retried a cas or a dequeue

Status: fixed.

The relay dropped only the replies of writes. An adapter that retries a `cas` reports a refusal for a swap that it made, and one that retries a dequeue drops a message, so either makes a correct store look broken.

`conform` now also loses the reply to a `cas`, and puts the expected value back so that a second swap shows. For a FIFO queue it enqueues two messages, loses a dequeue's reply, and counts what is left.
Both also check that the outcome is not called `failed`. A repeated dequeue of an at-least-once queue is harmless, and is not checked.

The tests are `a_hidden_retry_of_a_cas` and `a_hidden_retry_of_a_dequeue`. `conform` takes about 3 s longer.
