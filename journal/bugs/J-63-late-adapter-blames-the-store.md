# J-63 An adapter that answered every call after its timeout got the store blamed

Status: fixed.

A review of the journal found it. An adapter slept for 0.7 s before each call once it had lost a connection, with a timeout of 0.5 s. The store, which answered at once, got `no-recovery`.
The program was never silent for long enough to count as failed.

A success that comes after its timeout is a failure of the client, if the program has had no success in time since that call was sent. In the second half of a wait, that withdraws a missed recovery.
A late error is none, so a store that hangs is still blamed.

The test is `as_root_a_store_is_not_blamed_for_an_adapter_that_answers_every_call_too_late`, whose run was a `store-failure` without the fix.

Cost: a store that really answers everything too late is `invalid`, unless its adapter program gives up at `timeout_ms`. The driver can't tell the two apart.
