# M-18 An empty entry in a range read turned a violation into `unknown`

Status: fixed.

A range read may return a key with an empty list, which means the same as no entry. If the key then came again with values, the search for the shortest cycle took the first entry, while the rest of the checker took the second. The checker panicked, or the verifier rejected its witness.

The search now passes over empty entries too. The test is `an_empty_entry_of_a_range_read_is_the_same_as_none`.
