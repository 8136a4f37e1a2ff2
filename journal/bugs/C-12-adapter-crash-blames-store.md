# C-12 An adapter that crashed or hung got a healthy store a store failure

Status: fixed. Also reported as P-11.

After a restart of the store, the adapter's program exited at every reply, or was frozen. The nemesis took any error of its last check for the store's answer, and a lack of successes in the drivers for the store's fault.

The nemesis now blames the store only for an error that is not the adapter's own. It waits for a program until the program answers or counts as hung, which is `timeout` plus 12 s in place of 5 s.
Each driver commits its program's exits and hangs as [client failures](C-2-undecodable-value.md), and also any time in which the program answered nothing for over twice `timeout`. The verdict withdraws a missed recovery
if one of those lies in the second half of its wait. A hang alone does not rule out a pass, since the operations that it holds up would have timed out with any adapter.

Tests: `as_root_an_adapter_that_crashes_or_hangs_after_a_restart_is_no_store_failure`, beside `as_root_a_store_that_is_not_ready_control`, and
`a_missed_recovery_is_the_stores_only_if_the_clients_worked_through_the_second_half_of_the_wait`.

The cost: a store that hangs for good gets `invalid`, and not `store-failure`, if its adapter ignores `timeout_ms` and hangs with it.
