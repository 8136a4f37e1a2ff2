# D-466 An intact but wrong value passed if no reply recorded it

Status: fixed.

A tester of the adapters found it, with [D-463](D-463-damage-in-an-unrecorded-value.md). A refused `cas` of `weak-reads` found another key's value, or that of a failed write, and the run passed. So did a read in a transaction that then aborted.
D-463's check recognises only bytes that are no payload.

A refusal of `weak-reads` now records what it found, as `{"found": 7}`. The checker and the verifier judge that as a read, so a wrong value is a violation with a witness. It binds no later read of the session, since the leader may have decided it.
The reply is a new last variant, and `"refused"` is still valid, so old records, history files and adapters work as before. An adapter that is a program may give it too.

The reads of a failed call are not recorded. No isolation level here constrains a transaction that aborts: an optimistic store may show it an old state, a mixed one, or a write that never commits. So the only rule is that somebody sent the value to that key.
The driver keeps what it has sent to each of its groups until the group's final read (`driver/src/session/offers.rs`), and any other value rules out a pass. It is no violation, since the record has no witness.
In a log, the value must have been sent to the topic. [D-520](D-520-failed-final-read-is-not-judged.md) covers final reads, and adapters that are programs.

The tests are `another_keys_value_in_a_refused_cas_of_weak_reads_is_illegal` and `another_keys_value_that_only_an_aborted_transaction_read_rules_out_a_pass`, with `an_aborted_transaction_may_have_read_an_aborted_write` as a control.
The checker's and the verifier's comparisons with brute force draw the new reply.

Cost: an earlier build can't read a record or a history that has the new reply ([D-604](D-604-new-reply-in-the-old-version.md)). A refusal takes a few more bytes, and the driver takes a lock for each call and keeps an entry for each value of a group in use. That was not measured.
