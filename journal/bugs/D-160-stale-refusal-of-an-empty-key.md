# D-160 At the `stale` level, a store could refuse a swap from an empty key that nobody had written

Status: fixed.

The cheat `weak-reads/refuses-19-swaps-in-20` passed with a note, and was counted as a limit: a store may compare with any old value, so every refusal was taken as legal. But many of its refusals were of a key's
first swap, from `null`, when no other write of that key had begun. Such a key has had no other value, however stale the replica.

[M-10's rule](M-10-false-refusal.md) now holds at both levels. At `stale` a read may show the empty key, so only a refused swap from `null` needs a write that it does not precede. The checker, the verifier and both brute forces have the rule.

The test is `a_stale_store_may_not_refuse_the_first_swap_of_an_empty_key` in `checker/tests/differential/weak_reads.rs`, whose last two cases are the controls.
A store that refuses only swaps from a value still passes, and [can't be told from a correct one](../../docs/results/cheats.md#cheats-that-must-pass).
