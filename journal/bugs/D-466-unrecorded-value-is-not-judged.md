# D-466 An intact but wrong value passes if no reply records it

Status: open.

A tester of the adapters found it, with [D-463](D-463-damage-in-an-unrecorded-value.md). A refused `cas` of `weak-reads` may find another key's value, or that of a failed write, and the run passes. So may a read in a transaction that then aborts.
With an adapter that is a program, damage to such a value goes unseen too, since the protocol has no field for it.

D-463's check recognises only bytes that are no payload. To judge an intact one, the record must hold it: a `found` in the refusal, and the reads of a failed call. That changes the record's format, the adapter protocol,
the checker and the verifier, and has not been tried. The same fault in any ordinary read is found.

The test is `known_bug_d_466_another_keys_value_in_a_refused_cas_of_weak_reads_is_illegal`.
