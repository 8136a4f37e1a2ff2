# W-91 The audit's recorded results were of an earlier build

Status: fixed.

A review of the documents found it. `tests/promises/PROMISES.md` showed seven failed rows from before their fixes, and no whole run since.

It now has a whole run's results. Rows D48, D52, D106, D120 and D123 held, and P12, D100 and D102 failed in three runs that were `invalid`, which [open.md](open.md) has as leads. D83, D84, D85, D99 and D122 are still not checked from outside.

The audit itself had fallen behind the corrected rules, in its models of `eventual` and `ttl`, in what it expects of a file whose writes are never read, and in one cheat.
