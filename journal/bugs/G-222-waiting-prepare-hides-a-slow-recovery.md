# G-222 A store that holds an adapter's `prepare` meets any recovery objective

Status: open.

An independent test of the fix of G-207 found it. A store held the adapter's `prepare` for 4.5 s after a fault, and the run met `objectives.recovery = "1s"`. The time in which a client prepares its key is taken for the tester's own, and is not charged to the store.

The fix of G-123 had closed this case, and the fix of G-207 opened it again. The build from before both also passes. The tester cannot see whether a slow `prepare` waits for the store or for the adapter. No fix has been tried.

[Its test](../../tests/known-bugs/group-models/known_bug_g_222_held_prepare_meets_the_recovery_limit.py) is expected to fail.
