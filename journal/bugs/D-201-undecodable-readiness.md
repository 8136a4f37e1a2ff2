# D-201 A store got a store failure if the adapter could not decode its answer to a check of readiness

Status: fixed.

After a restart, a store served every request, and its status had a byte that is not UTF-8. The adapter raised `UnicodeDecodeError`, and the verdict was `store-failure`, "not ready".
An unreadable reply excused the store only if a driver had one too.

An unreadable reply to the last check is now the adapter's failure, and the run is `invalid`. Both libraries called any unexplained error unreadable, but any error is how a client's `ready` says no.
So at `prepare` they now say `unreadable` only for an error of decoding, and a store that is not ready is still blamed.

The test is `as_root_a_readiness_reply_that_the_adapter_can_not_decode_is_no_store_failure`. The controls are `as_root_a_store_that_is_not_ready_control`, and a test in each library.

Cost: a store that answers every check of readiness with nonsense is `invalid`, and not a store failure.
