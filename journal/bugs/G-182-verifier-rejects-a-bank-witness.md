# G-182 The verifier rejected a true witness of a bank as too hard or not minimal

Status: fixed.

An independent test of the fix of [W-18](W-18-bank-file-with-a-lost-transfer.md) found it. That fix caused it, in 10 of 27 violations. The checker had bounded its search for a needless operation, and the verifier had not. A small bound on its work still rejected one, since the two searches find different parts easy. So for a bank or a counter of over 16 operations it asks only the bounds, which both have. It confirms the witness itself as before.

The cost is that such a witness may not be minimal, where the key had been `unknown`.

Test: `a_banks_witness_that_is_hard_to_minimize_is_confirmed`, which was not run before the fix, and the finder's two files.
