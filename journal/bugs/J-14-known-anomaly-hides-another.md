# J-14 A known anomaly excuses another in the same reply, and a second bug with the same anomaly

Status: open.

A review of the journal found it.

The second can't be fixed. Two bugs that serve the same stale read leave the same history.

The first is fixed for lists and sets. A list that was read as `[2, 1, 1]` has a duplicate and is out of order, and was listed for one of them, since the search waives the whole reply. Each waived read is now examined for duplicates, values that were corrupt, aborted or from the future, and disorder (`analysis/src/streaming/recheck/further/replies.rs`).
No such anomaly has a minimal witness, since the reply is illegal without it. So if its kind is not listed, the key counts as not searched, and `--allow-known` does not excuse it. The test is `one_anomaly_of_a_list_hides_no_other_in_the_same_reply`.

It is open for the other replies with many values: those of transactions, scans, watches and `weak-reads` lists. No fix has been tried for them. `known_bug_j_14_a_duplicate_hides_no_corrupt_value_in_the_same_transaction` is expected to fail.
