# J-14 A known anomaly excuses another in the same reply, and a second bug with the same anomaly

Status: fixed.

A review of the journal found it.

The second can't be fixed. Two bugs that serve the same stale read leave the same history.

The first is fixed for lists and sets. A list that was read as `[2, 1, 1]` has a duplicate and is out of order, and was listed for one of them, since the search waives the whole reply. Each waived read is now examined for duplicates, values that were corrupt, aborted or from the future, and disorder (`analysis/src/streaming/recheck/further/replies.rs`).
No such anomaly has a minimal witness, since the reply is illegal without it. So if its kind is not listed, the key counts as not searched, and `--allow-known` does not excuse it. The test is `one_anomaly_of_a_list_hides_no_other_in_the_same_reply`.

The same search now covers transactions, scans, watches and `weak-reads` lists. A reply that only repeats or misorders its values is not waived at all: it is tidied and checked again, so whatever else it shows is found under the checker's own name.
A transaction's last read that has a damaged or aborted value is also searched for lost appends. The tests are in `analysis/tests/further/hidden.rs`.

We did not make every waived reply of many values unsearched. No known failure of those models could then have been excused.

A reply that is out of order with the others in two ways, such as one transaction in two cycles, is still listed for one of them, unless the other also shows elsewhere.
