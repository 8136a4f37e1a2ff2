# D-701 A run could pass although a key's writes were failing for a driver that was lost

Status: fixed.

A review of the fix of [D-602](D-602-key-fails-as-the-load-ends.md) found it. The keys that wait for a write were listed only in their driver's memory (`driver/src/unserved.rs`).
If that driver was lost as the load ended, its successor had nothing to retry, and answered that every key was served. A key that took no writes then went unnoticed.

The record has each write before it is sent, so the list is now rebuilt from there. Each checker keeps the keys, and the parts of groups, whose last write by some driver did not succeed (`live-check/src/failed_writes.rs`).
If any driver was replaced, the controller asks for those of the lost drivers, and one driver retries them, 32 at a time, under the rules of D-602 (`controller/src/last_retries.rs`).
Unless they are queues, they first get a final read, since a retry could overwrite the evidence of a lost write. The controller commits the outcome before the drain, so no successor writes after it.

An earlier fix was not kept. Each driver committed its list when it was told to stop, which did nothing for a driver that was killed before the stop. To rule out a pass whenever a driver is lost late would make the runs of correct stores invalid.

At first only the latest 1,024 such keys were retried, so a key that kept failing could be crowded out by later failures of cold keys. A driver now logs each key that has waited for long, and those
keys come first (`a_key_that_its_driver_was_retrying_is_listed_however_many_failed_later`). A write that fails all of its retries rules out a pass even if an outage interrupts them.

What it does not cover: each 32 have a limit of their own, which begins once the checkers have caught up and the reads are done, so such a key may get longer than `store.ready.heal`.
A free lock that a lost driver was refused with `busy` was not listed, since the record shows an answer ([J-108](J-108-lost-drivers-free-lock.md)).

The tests are `a_key_that_was_failing_only_for_a_lost_driver_rules_out_a_pass` in the controller's simulation, `a_key_that_was_failing_for_a_lost_driver_is_retried_by_its_successor` in `driver`, and those of `failed_writes.rs`.
The second replaces the test of the open bug, which expected the successor to know the key without being told.

Cost: one new request to the checkers and one to the drivers, and one more commit in each run. A checker looks up each write in a table while any has failed, and keeps about 120 bytes for each key whose last write failed.
A run that lost a driver has some more reads and writes after its load. If a store keeps a vanished client's transaction open for longer than `store.ready.heal`, and that blocks the retry, the run is invalid.

A tester of the fix found two regressions, and both are fixed:

- A group of transactions now had two final reads, with a retry between them. The second one's conditional write was refused, so it only read, and a correct serializable store could miss the retry and be `invalid`. It is now repeated with the value that it found, until it commits (`a_groups_second_final_read_ends_with_a_write_too`).
  Waiting for a new marker at each replica as well was tried and undone: a store that lags by more than 0.5 s then never showed one.
- A lost controller's request for retries could arrive after the drain, and its messages were then reported as lost. A driver now ignores it once it has been told to hang up (`a_request_for_retries_that_arrives_after_the_drain_has_begun_writes_nothing`).

No test runs the whole path from the record to the retry. Only the testers' runs did.
