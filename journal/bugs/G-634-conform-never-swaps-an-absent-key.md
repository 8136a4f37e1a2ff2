# G-634 `conform` never swapped an absent key

Status: fixed.

An independent test of the clients found it. A `cas` that compared with SQL's `v = NULL` kept every rule, and a run then blamed a healthy store for `false-refusal`.

All of the check's swaps went to a key that held a value. It now also sends an unwritten key one `cas` that must be refused and one that must swap. A plan with `keys = 1` has no such key.

Test: `a_cas_that_never_swaps_an_absent_key`.
