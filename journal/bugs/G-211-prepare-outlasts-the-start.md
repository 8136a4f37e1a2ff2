# G-211 A client that creates each key slowly is never ready

Status: open.

An independent test of the fix of [G-141](G-141-prepare-is-told-too-few-keys.md) found it. That fix caused it: with 100 `keys` at 1,000 op/s, `prepare` is told of 8,292, and at 5 ms for each the store misses `ready.start`. The fix was kept, since the older bug was a false blame. `vary = false` avoids it. No fix has been tried.

[Its test](../../tests/known-bugs/connectors/known_bug_g_211_prepare_outlasts_the_start.py) is expected to fail.
