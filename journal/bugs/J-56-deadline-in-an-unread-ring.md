# J-56 A wrong answer after an early deadline in a ring that init can't read was blamed

Status: fixed.

A review of the journal found it. It is what [D-436](D-436-deadline-in-a-ring.md) left. For a ring that the kernel polls, or that is named by a registered index, init records only a deviation. That covered a crash or a hang, and no wrong answer.

[J-54](J-54-deviation-excuses-no-loss.md)'s fix settled it: the verdict withdraws any violation that follows such a deviation. The bug stayed listed because its test asked the node for a problem of the host, which the verdict does not need.
That test also passed now and then, when the polled ring's first submission woke the kernel's thread with a call.

Two tests take its place. `a_rings_deadline_is_by_the_nodes_clock_unless_that_is_reported` in `sandbox/tests/faults/deadlines.rs` requires the deviation, and a case in `verdict/tests/golden/scripts/attribution/kills.txt` requires that a lost write after it is `invalid`.

Cost: after a clock's jump, a real violation of a store with such a ring is `invalid` too, even if it sets no deadline. The kernel takes a polled ring's requests from memory that the store then reuses, so init can't know that.
