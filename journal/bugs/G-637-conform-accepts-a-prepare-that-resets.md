# G-637 `conform` accepted a `prepare` that clears the store

Status: fixed.

An independent test of the clients found it. A `prepare` with `FLUSHALL` kept every rule. It is repeated after faults, so a run then blamed a healthy store for lost writes.

`conform` called `prepare` only before the first write. It now calls it again between a write and its read, or before the last call of a group model's example.
At a level that allows a stale read, such as `eventual`, that last read can't show a reset.

Test: `a_prepare_that_clears_the_store`.
