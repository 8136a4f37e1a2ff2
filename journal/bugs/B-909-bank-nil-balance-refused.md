# B-909 A `nil` balance in Jepsen's bank was called a malformed file

Status: fixed.

An independent test of public reports and files found it, and reported: A bank's read with a `nil` balance is called a malformed file. It is the store's error, and Jepsen reports it as one.

Fix: the read lacks that account, so its total is wrong. If the account may have been empty there is no witness, and the file is `unknown`.

Test: `a_banks_read_may_be_a_vector_and_a_nil_balance_is_the_stores_error`, which failed before the fix.
