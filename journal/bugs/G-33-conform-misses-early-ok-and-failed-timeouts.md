# G-33 Under a group model, `conform` accepted an `ok` that did not wait, and a timeout that was called `failed`

Status: fixed.

- **Found by** an independent test of the clients and outputs.
- **Cause.** It judged only the example's history. With a `ttl` below the timeout, the write had expired before any read could show it.
- **Fix.** A second client watches a blind write of `ttl`, `eventual` or `scan`, and undoes it before its reply is lost. So `failed` is known to be wrong, and a value that comes back was sent again, however it is encoded. Losing the request already exposed the early `ok`.
- **Stale reads.** [B-505](B-505-conform-misses-group-retries.md) rejected this design, since a stale read looks the same. Under `eventual` the value must therefore stay for `converges_within`, and otherwise for 100 ms.
- **Tests.** `a_write_that_is_called_failed_after_it_has_expired`, and `a_hidden_retry_of_an_encoded_blind_write`, which failed before the fix. The finder's four cases exit with 1.
- **Cost.** About 3 s. A write that takes over a quarter of the timeout to show at its own node is not watched.
