# B-413 A new nemesis tests an action's probe again, which makes the run `invalid`

Status: open.

An independent test of the operator's tools found it. A new nemesis forgets that an action's probe failed beforehand, and tests that again after the action has run. A probe of a lasting effect then passes, so the action is unconfirmed and the run is `invalid`. Actions `inside` a node keep this fact.

What it takes: an ordinary fault of the tester.

Where the cause is: crates/run/adapters/src/operator.rs:50,234. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/operators/known_bug_b_413_new_nemesis_retests_a_probe.py) is expected to fail.
