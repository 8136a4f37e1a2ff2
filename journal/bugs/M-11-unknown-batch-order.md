# M-11 An idempotent log could store a batch backwards if its outcome was unknown

Status: fixed.

An unknown send of 1 and 2 that a poll returned as 2, 1 passed, although `idempotent` promises a batch in order. Order was checked only among the offsets of an `ok` reply, in the checker, the verifier and the brute force alike.

All three now require the placed values of any one send to increase within each partition. The test is `an_idempotent_producers_unknown_batch_is_stored_in_order`.
