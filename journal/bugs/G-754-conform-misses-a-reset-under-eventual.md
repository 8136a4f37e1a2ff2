# G-754 `conform` accepted a `prepare` that resets an eventually consistent store

Status: fixed.

An independent test of the fix of [G-637](G-637-conform-accepts-a-prepare-that-resets.md) found it. Under `eventual` a read of nothing is legal, so the example's history showed no reset, and a run then blamed a healthy Redis.

For that model `conform` now waits until a write shows, calls `prepare`, and requires it to show again within `converges_within`.

Test: `a_prepare_that_clears_the_store`.
