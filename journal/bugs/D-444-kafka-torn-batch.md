# D-444 Kafka's adapter recorded a torn batch as an empty poll, and the run passed

Status: fixed.

A tester of the clients found it, with real Kafka behind a proxy that cut 5 bytes off a batch, or flipped a bit of its length, which the checksum does not cover. About 30 damaged replies left no trace.
A broker stops at the fetch's limit even within a batch, so the adapter dropped any batch that was shorter than its length.

That is now allowed only if the records reach the limit, and never for the first batch. Anything else is unreadable.
The test is `a_batch_that_is_incomplete_for_any_reason_but_the_limit_is_unreadable` in `adapters`. Its control cut a reply of two batches, and now cuts one that reaches the limit.

Cost: a broker whose `fetch.max.bytes` is under 256 KiB, where the default is 55 MiB, can make a run invalid.
