# M-4 A log that applied only part of a transaction with an unknown outcome could pass

Status: fixed.

Rule 10 needs a send that begins after the transaction was first seen. If a final poll was the first to see it, the markers of the earlier partitions had been sent already, and the topic passed. The rule also let the missing part
appear after that send, and with any `retention` it ignored the offsets before a poll's first message, however young the transaction was.

With `transactions` the final read now sends and polls markers in rounds, with the clock skew waited out between them, until a round returns nothing but markers. In the checker and in the verifier, rule 10 asks whether the value
is placed at or below the later send, and counts a fetch for every offset at which it would not excuse the transaction. The cost is one more marker and poll for each partition and reader.

The tests are `the_rest_of_a_transaction_may_be_neither_late_nor_expired_early`, which also asks the brute force, and `as_root_a_transaction_that_only_a_final_poll_shows_to_be_torn_is_a_violation`.
