# G-637 `conform` accepted a `prepare` that clears the store

Status: fixed.

An independent test of the clients found it. A `prepare` with `FLUSHALL` kept every rule. It is repeated after faults, so a run then blamed a healthy store for lost writes.

`conform` called `prepare` only before the first write. It now calls it again between a write and its read, or before the last call of a group model's example.
That last read can't show a reset under `eventual`, which has [a check of its own](G-754-conform-misses-a-reset-under-eventual.md). By reading, it may also miss one under `log`, `watch` or weak reads of lists.

Test: `a_prepare_that_clears_the_store`.
