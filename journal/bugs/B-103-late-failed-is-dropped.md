# B-103 A late `failed` was recorded as unknown, and so were many late replies

Status: fixed.

Independent tests of the promises and of the clients found it (also B-503). A store applied 10 writes and refused each 0.3 s after its timeout, and the run passed. The adapter passed on only a late `ok`, and not even that
for an enqueue or in the models `at-least-once-queue`, `log`, `watch` and `weak-reads`, which was the rest of [J-6](J-6-late-reply-after-the-load.md). Later tests found two more bugs of those exceptions.
A log's late reply that did not fit its request passed (G-8). A FIFO queue's late delivery was recorded and never acknowledged, so its redelivery was a false `duplicate` (G-25).

Every timed-out operation of a program now stays open, and its answer is read by the same code as a prompt one. [D-703](D-703-late-answer-with-a-wrong-value.md) had feared three things:

| Fear | What we found |
| --- | --- |
| A late reply is outside its session's order | An unknown outcome ends its session, so the late call is that session's last. A consumer's late batch needs the positions from before its call, which are now copied |
| No drain waits for a late enqueue | The load's end and the last retries wait for open operations. A drain sends another marker after one that was unknown, and a group's final read waits for its own write |
| A late delivery is not acknowledged | True. Recorded as `ok`, it would hide a queue that never delivers the message again. It stays unknown, now in both queue models, and its value must be that of an enqueue which did not fail |

Tests: `driver/tests/driver/late.rs`, `a_late_refusal_is_passed_on` in `adapters`, and as controls `as_root_a_correct_store_may_reply_late` for each of the 17 models.

The control for `at-least-once-queue` first held any dequeue in 50, and its drain gave up: that needs two sweeps in a row with no unknown outcome in any queue, and each had up to 288 dequeues. That limit remains, and the control
holds only dequeues that have a message.

Cost: the driver copies a consumer's positions for each `consume`. A built-in adapter still reads nothing after its timeout.
