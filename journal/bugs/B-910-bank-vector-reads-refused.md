# B-910 A Jepsen bank whose reads were vectors was refused

Status: fixed.

An independent test of public reports and files found it, and reported: A bank whose reads are vectors, as in Jepsen's older tests, is refused. The message is clear, but the docs name no such limit.

Fix: a balance's place in the vector is its account.

Test: `a_banks_read_may_be_a_vector_and_a_nil_balance_is_the_stores_error`, which failed before the fix.
