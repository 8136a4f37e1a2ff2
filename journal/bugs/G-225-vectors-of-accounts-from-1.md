# G-225 A correct bank whose vectors began at account 1 was blamed

Status: fixed.

An independent test of the fix of [B-910](B-910-bank-vector-reads-refused.md) found it. That fix caused it. A file that names an account beyond its vectors is refused, since nothing says which account a place stands for.

Test: a case of `a_banks_read_may_be_a_vector_and_a_nil_balance_is_the_stores_error`, which failed before the fix.
