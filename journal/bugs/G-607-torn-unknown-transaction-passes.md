# G-607 A transaction that a crash left half applied passes at `read-committed`

Status: fixed.

An independent test of the group models found it. A transaction got no reply, reads returned one of its appends, and the other never appeared. The run passed, 3 times of 3.

A final read owed only the transactions that had been acknowledged. It now also owes one of whose values any had been read, anywhere in a list (`checker/src/transaction/coverage.rs`). The run is then `invalid`, as for any lost write at a level that ignores real time.

The test is `an_unknown_transaction_that_was_read_owes_all_its_writes`. If the last read is the first to show the transaction, that may have committed between its steps, and nothing is owed.
