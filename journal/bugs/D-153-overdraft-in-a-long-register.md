# D-153 A register that was too long to check whole was `unknown` if its only violation was more returns to `null` than it had unknown deletes

Status: fixed.

This was left by the fix for [K-3](K-3-silent-refusals.md). Each window of the search is given the key's unknown deletes afresh, so each return to `null` was legal in its own window. The same held for more refused swaps than unknown writes.

Each window is now also checked without the unknown operations that nothing saw. The witnesses of that are gathered, with the acknowledged operations that could explain a part of them, and are checked together at the end of the key
(`recheck/further/demands.rs`). None of that is trusted: the verifier confirms the witness, and that it is minimal, against an excerpt of the whole key.

The cost is one more search of each such window, and one for each witness in it. At most 100,000 operations are gathered, and no more than half of `key_memory`. A key whose witness needs more is unknown, for the memory limit.

The tests are in `analysis/tests/further`: `a_long_register_is_violated_by_more_returns_to_null_than_deletes`, `a_long_register_is_violated_by_more_refusals_than_unknown_writes`, and
`a_long_register_that_lacks_one_unknown_delete_is_violated`, which compares with the check of the whole key. Its control found [D-230](D-230-unknown-deletes-wasted.md).
