# D-520 A wrong value passed if only a failed final read, or an adapter program's failed call, received it

Status: fixed.

A review of the fix of [D-466](D-466-unrecorded-value-is-not-judged.md) found it. That fix judges what a failed call received by what its driver has sent to the group. After the last heal, or once the group has had its first final read, the driver no longer knows:
the group may be another driver's, and to remember every group would take memory without bound. Such a call was checked only for damage. An adapter that is a program had no field for what a failed call received, so not even damage was seen there.

The group's checker has every write. So the driver now commits such values to the coordination store (`driver/src/unjudged.rs`), and after the final reads the controller asks the checkers whether each was sent to where it was read. One that was not makes the run invalid.
The driver drops a value once a recorded reply holds it in the same place, so few are left. The record's format did not have to change.
To rule out a pass for any value that the repeated read lacks would have been simpler, but an aborted transaction may legally see a value that has been overwritten.

A program's answer may now have `received`, and both libraries have a function that fills it. An adapter without it works as before. What such a program reads and drops can't be seen, like any reply that it calls `unknown`.

The tests are `as_root_another_keys_value_in_an_aborted_final_read_rules_out_a_pass` and `as_root_another_keys_value_in_a_programs_failed_call_rules_out_a_pass`, with `as_root_an_aborted_final_read_may_see_a_value_that_has_long_been_overwritten` as a control.
The first replaces the driver's test of the open bug, which expected the driver to decide alone. `another_keys_value_in_an_aborted_final_read_is_committed_and_the_record_does_not_explain_it` keeps that test's store.

Cost: a driver that has such values writes up to 300 kB to the coordination store four times a second, and the run is invalid if it is left with over 4,096. A driver that was killed lost those of its last 250 ms ([D-702](D-702-lost-driver-takes-its-last-values.md)).
An earlier build takes an answer with `received` for nonsense, which makes its run invalid.
