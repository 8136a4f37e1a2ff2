# P-101 A FIFO drain made 6,000 requests a second

Status: fixed.

- **Found by** 20 minutes of the FIFO plan on 25 one-core machines, whose 223,802 queues took 200 s to drain. A night uses nine times as many.
- **Cause.** An audit queue gets one dequeue at a time, which takes about 30 ms there, and may hold thousands of messages. The queues were drained in pages of 8,192 for each driver, and each page waited for its longest queue.
  Within a page, each of that queue's dequeues also waited behind all the other queues' requests.
- **Fix.** A page of FIFO queues has up to 400,000 for each driver, so a night's are one page. An audit queue that has delivered a message is asked again ahead of the rest.
- **Test.** `a_long_audit_queue_is_emptied_while_the_other_queues_are_swept`.
