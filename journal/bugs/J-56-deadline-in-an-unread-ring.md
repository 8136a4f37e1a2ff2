# J-56 A wrong answer after an early deadline in a ring that init can't read is blamed

Status: open.

A review of the journal found it. It is what [D-436](D-436-deadline-in-a-ring.md) left. For a ring that the kernel polls, or that is named by a registered index, init records only a deviation. That covers a crash or a hang, and no wrong answer.

`known_bug_j_56_an_early_deadline_in_a_polled_ring_is_a_problem` in `sandbox/tests/faults/deadlines.rs` shows the early deadline with no problem reported.

To report every unread ring was rejected without a trial: it would withdraw the real violations of every store that has such a ring and no deadline. Reading the ring's memory would cover registered rings, and not polled ones. That has not been tried.
