# D-550 A program's `weak-reads` sessions ended during an outage, and reads that went back passed

Status: fixed.

A store answered `failed` for 5 s on connections that stayed open, and then served reads from an empty cache for 0.5 s. The run passed on 2 seeds of 3. A tester of the fixes found it.

[D-460's fix](D-460-dead-session-is-kept.md) ended every session at a failure 1 s after its last success. So almost no session spanned the outage, and rule 5 had nothing to compare.

The `weak-reads` load now keeps such a session. Before its next read, the worker reads a spare key in a new session at the same node. The old session is replaced only if the new one succeeds and the old one then fails.
Keeping the sessions of only some workers was rejected: it halves the evidence, and leaves their dead clients failing for 50 steps.

The first fix probed on the step's own key. A new session may see anything, so the probe used up the wrong answer of a store that misses only the first read of each key after an outage. That store passed on 5 seeds of 10.
A second tester found it. Both sessions are now compared on a key that the load does not use. Reading in the old session first would not be enough: the two alternate during the outage, so either may come first after it.
The store is now caught on 9 seeds of 10. Other new sessions, such as the one that a step in 50 begins, can still take a key's one wrong answer.

Tests: `a_weak_reads_session_spans_an_outage`, `a_weak_reads_session_is_probed_on_a_key_that_the_load_does_not_write` and `a_weak_reads_session_ends_if_it_fails_where_a_new_one_succeeds` in `crates/run/driver/tests/driver`.

Cost: after the first second of an outage, each step of a program's worker makes one more connection and read. A dead client costs two failures in place of one. A session that survives makes one more read, and the spare key has a final read like any other.
