# D-463 A damaged value that an adapter received and did not pass on left the run a pass

Status: fixed.

A tester of the adapters found it, with proxies before real etcd and PostgreSQL. Under `weak-reads`, damage to the value that a refused `cas` found passed, and ZooKeeper's and NATS's `cas` begin with an ordinary get.
A corrupt value in a transaction that then aborted passed too. NATS dropped a partly received batch in the same way.

A reply was the only way for a value to reach the driver. A failed call has no reply, and a refusal of `weak-reads` has no place for a value.

Built-in adapters now make every value with `received::value`, which notes it for the current call, even if that call times out. The driver notes a lost reply if one of them is no payload and is not in the reply. The run is then invalid.
It is no violation, since the record has no witness. PostgreSQL's rows are decoded as they arrive. Since [D-466](D-466-unrecorded-value-is-not-judged.md) a refusal records its value, so damage there is a violation.

The `postgres` adapter also called a well-formed message that was out of place a certain failure, as when one bit of a row's tag was damaged. That is now unreadable, at `COMMIT` too.

The tests are `damage_that_only_a_refused_cas_of_weak_reads_returns_rules_out_a_pass`, `damage_that_only_an_aborted_transaction_read_rules_out_a_pass`, the adapters' suite `received`, and `postgres` in `broken_frames`.

Cost: the driver checks each value of a group model's reply twice. That was not measured.
