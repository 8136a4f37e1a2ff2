# C-15 A FIFO queue that lost messages only from deep queues passed

Status: fixed.

At each restart a store dropped the newest message of any queue that held over 32. An audit queue never held more than 17, so the loss fell only on the plan's own queues, where unknown dequeues excused it.
The Redis adapter added excuses, since it sent dequeues on connections that the server had closed.

Each driver's first audit queue, which is never dequeued before the end, now keeps growing: to about 200 messages after 10 s, and to 4,096 within an hour. One filling in 4 of the other audit queues is at least twice as long,
one in 16 four times, and so on up to 1,024 messages. The Redis adapter now notices a closed connection before it uses it.

The tests are `some_queues_are_deep_while_they_have_no_unknown_dequeue` and `a_connection_that_the_server_has_closed_is_not_used_again`.
The cost: the final reads dequeue up to 4,096 messages from each kept queue, one at a time. A loss that needs a deeper queue can still be excused.
