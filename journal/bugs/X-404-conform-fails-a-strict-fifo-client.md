# X-404 `conform` failed a correct client of a strict FIFO queue

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** It said that a dequeue was sent twice, and left two other rules unchecked.
- **Cause.** It counted the messages 1 s after a lost delivery. A strict queue gives none until that delivery is due again.
- **Fix.** If the queue's deliveries have receipts, `conform` closes the client and waits for the messages to come again. A `failed` is then wrong only if one does not. Such a queue is also checked for a dequeue that acknowledges.
- **Tests.** `a_fifo_queue_with_receipts_conforms_unless_an_ack_is_made_up`. Its store is not strict, so only the tester's own script has shown that case.
- **Cost and limits.** Up to five waits of `redelivery`.
