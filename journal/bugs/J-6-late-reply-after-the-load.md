# J-6 A stale reply that came after the load had ended was not judged

Status: fixed.

`as_root_a_stale_value_that_a_late_cas_found_is_a_violation` failed 5 runs of 40, each with a `pass`. An independent test of the clients traced that to a limit which [D-703](D-703-late-answer-with-a-wrong-value.md) had left, also listed as W-5.

The test's store holds its 30th `cas` of one key for 1.5 s, and then answers with a stale value. We ran its plan 48 times with a store that logged each such `cas`. The bug fired in all 48. The 6 runs in which that
request came 4.6 to 5.5 s into the load of 6 s passed, and the 42 in which it came 2.5 to 4.5 s in were violations.

A driver ended every open operation as `unknown` when the load stopped, and kept none open afterwards. The reason was that a home key's times hold only until the barrier at the load's end.

A stopping driver now waits for its open operations, and only then makes the barrier. Operations of the later phases stay open too. The driver's own limit of 10 s is gone: it ran from the moment that a pause abandoned a request,
so with a long timeout it could end before the program's time did. A program that hangs is killed 10 s after the timeout, which bounds the wait. A run that can no longer pass does not wait.

## The test was wrong too

We took that for the only cause, and the unchanged test then failed 2 runs of 72 on four overloaded cores. Their records have 27 and 29 `cas` requests of that key with an expected value, and no slow reply: the planted bug had never fired,
so the pass was right. How many there are depends on what the drivers have seen.

The test now makes two runs, and requires a violation of each. In one the store answers late to the first `cas` of a key that has had 10 writes. In the other it waits for the load's last second, which the old test reached one time in eight.
It also requires the store's log to say that the bug fired. Without the fix it failed 3 runs of 5, since a load may overrun.

Tests: that one, and `a_late_reply_is_recorded_after_the_load_and_after_the_final_reads` in `driver/tests/driver/late.rs`.

Cost: with a client that does not keep to its timeout, the final reads begin up to 10 s later.

An independent check of the new test found that it could plant another key's value, and that its reply could still come within a load that overran. It now plants the key's own first value, asserts the anomaly, and holds the second reply for 4 s.
The first attempt at that held the reply for longer than the test's client waited, so no client saw it, and the run rightly passed.
