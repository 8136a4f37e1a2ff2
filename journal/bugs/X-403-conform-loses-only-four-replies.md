# X-403 `conform` lost only the first 4 replies to a call

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** An SQL client that called a lost `COMMIT` `failed` conformed, since that reply was its fifth. PostgreSQL was then blamed for `G1a`.
- **Cause.** The loop ended at 4 replies, and the rule was called kept. No `ack` was ever disturbed either.
- **Fix.** Replies are lost in turn until the call has no more. A call with 64 leaves the rule unchecked. After a `failed` the example goes on with a new client, since a dead one would never read the write. For a FIFO queue with receipts a new rule holds back an `ack`, and then closes its connection, and the answer must not be `ok`. The driver treats every other answer to an `ack` alike, and a repeated `ack` does no harm, so losing its reply could show no more.
- **Tests.** `a_write_that_is_called_failed_at_its_sixth_reply` and `a_fifo_queue_with_receipts_conforms_unless_an_ack_is_made_up`, in `e2e/tests/tools/conform.rs`.
- **Cost and limits.** Each further reply adds a timeout to `conform`. A `consume` still loses only its first 4, since it gets replies for as long as it waits.
