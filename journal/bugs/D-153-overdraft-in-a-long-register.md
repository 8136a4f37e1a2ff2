# D-153 A register that is too long to check whole is `unknown` if its only violation is more returns to `null` than it had unknown deletes

Status: open.

This is what is left of [K-3](K-3-silent-refusals.md). Each window of the search is given the key's unknown deletes afresh, so each return to `null` is legal in its own window. The key does not pass, and its reason names the memory limit.
A `key_memory` that holds the key decides it.

The windows were the attempt, and find every witness that lies in one of them. This one needs each return to `null` since the run began, with the write before it, to be carried from window to window. That was not built.

Test: `known_bug_d_153_a_long_register_is_violated_by_more_returns_to_null_than_deletes` in `analysis/tests/further`.
