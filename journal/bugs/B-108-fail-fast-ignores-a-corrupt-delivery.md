# B-108 `--fail-fast` does not stop at a corrupt delivery from an at-least-once queue

Status: open.

An independent test of the promises found it. A corrupt delivery from an at-least-once queue is confirmed only after the whole load and the drain. `--fail-fast` does not stop, and the live view says "no violation so far".

What it takes: plain use.

Where the cause is: crates/check/analysis/src/streaming/follow/order.rs:106 (the model has no live order, so only overdue messages are looked for). Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/promises/known_bug_b_108_fail_fast_ignores_a_corrupt_delivery.py) is expected to fail.
