# L-3 `--allow-known` exited with 0 for a new anomaly on a key that had a known one

Status: fixed.

A key was reported for one anomaly. If it had a stale read, which the plan listed as known, and later returned a value that nobody wrote, the result listed only the known signature and a note.

If the plan lists a known violation, each violated key is now searched to its end (`analysis/src/streaming/recheck/further/`). The search waives the replies that an anomaly involves and checks again, until the rest is legal. A register is
searched in windows, so its length does not matter, and a log has each of its rules applied. Each new kind is listed in `further_violations`, with a witness that the verifier confirmed against the history with no waivers.
If a search can't finish, `--allow-known` exits with 3. A history file has no known failures, so it is not searched.

The risk was that one bug's consequences would count as new anomalies. So a waiver also covers what the anomaly goes on to cause, and names come from the history with no waivers. Of 31 runs of seeded bugs in the reference store,
over all nine models, every violated key was searched to its end, and 24 had no signature beyond those of the keys' first violations. Two causes of the others were then removed: an aborted message made other polls seem to skip it,
and a stale `null` was [called a lost write](D-151-stale-null-called-lost.md). The rest have one or two more signatures, such as `lost-update` for a `cas` of a deleted value that returned, or `reordered` for the events that a false
progress notice overtook.

The cost: such a run reads its record once more, and five times if a violated register is too long to hold. A plan may need more entries in `known_failures`. `--allow-known` now exits with 3 if a violated list, FIFO queue
or group is too long or too slow to search, or if a clock of the tester's broke the drift limit.

The first fix still let `--allow-known` exit with 0 for seven second anomalies, each of which is now a test in `analysis/tests/further/hidden.rs`. Three are now listed: a lost write that a long run had first called a stale read, a message that a poll skipped while it returned an aborted one,
and a disordered poll in a topic that lost a message. For the others the key does not count as searched, so the exit code is 3: a message that a poll skipped while it returned a damaged one, a lost append in a list whose last read
is malformed, an anomaly whose witness needs a transaction that is illegal by itself, and a message that went before a [spanned retention](M-8-retention-and-clocks.md). Also, the HTML report left out every further violation,
and `junit.xml` did so once 20 keys were violated (`a_further_violation_is_shown_however_many_keys_have_another_kind`).

Two limits are left. Two bugs with one anomaly share a signature. And apart from those losses, an anomaly that shows only in replies which are already illegal is not sought, since it has no minimal witness of its own.

Tests: `a_key_with_a_stale_read_is_also_reported_for_a_later_corrupt_value`, those in `analysis/tests/further`, `each_broken_rule_of_a_log_has_a_minimal_witness` and `as_root_a_known_anomaly_hides_no_new_one_on_its_key`.

`as_root_a_known_anomaly_hides_no_new_one_on_its_key` once failed by chance. Its store was meant to serve only stale reads, but two of its nodes returned the same old value until the next write, which is how a lost write looks.
The store now gives one stale answer for each version. The test's assertions are unchanged.
