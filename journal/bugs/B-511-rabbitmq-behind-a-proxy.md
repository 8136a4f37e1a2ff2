# B-511 The RabbitMQ adapter was never ready behind proxies

Status: fixed.

- **Found by** an independent test of the clients.
- **Cause.** It created its queues only through n1, which may serve no clients.
- **Fix.** It creates them through the first node that serves.
- **Test.** `a_queue_is_created_through_the_first_node_that_serves`, which failed before the fix. The finder's run passes.
- **Cost.** None.
