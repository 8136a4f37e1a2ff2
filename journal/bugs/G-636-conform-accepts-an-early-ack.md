# G-636 `conform` accepted a dequeue that acknowledges

Status: fixed.

An independent test of the clients found it. An at-least-once client with automatic acknowledgement kept every rule, and under kills a correct queue then "lost an acknowledged write".

No check left a delivery unacknowledged. One now does, closes the consumer, and waits `redelivery` and 10 s more for the message to come again.

Test: `a_dequeue_that_acknowledges`.
