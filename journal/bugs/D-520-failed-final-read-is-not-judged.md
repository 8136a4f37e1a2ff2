# D-520 A wrong value passes if only a failed final read, or an adapter program's failed call, received it

Status: open.

A review of the fix of [D-466](D-466-unrecorded-value-is-not-judged.md) found it. That fix judges what a failed call received by what its driver has sent to the group. After the last heal, or once the group has had its first final read, the driver no longer knows:
the group may be another driver's, and to remember every group would take memory without bound. Such a call is then checked only for damage. A final read is repeated until it succeeds, so a wrong value that the store goes on returning is found.

An adapter that is a program has no field for what a failed call received, so not even damage is seen there.

A fix would put those values in the record, where the checker knows every write. That changes the format of a failed outcome in the record, the history file and the adapter protocol, and has not been tried.
Deriving each value from its key would need no memory, but a value's 52 bits already name its worker and its number.

The test is `known_bug_d_520_another_keys_value_in_an_aborted_final_read_rules_out_a_pass`.
