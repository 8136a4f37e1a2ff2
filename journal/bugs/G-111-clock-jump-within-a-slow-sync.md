# G-111 A clock jump within a slow sync was never reached

Status: fixed.

An independent test of the fix of [B-705](B-705-clock-fault-during-a-stalled-sync.md) found it. A jump of 400 ms fell within a correct store's sync of 1 s, and the run was `invalid`.

The probe did not wait for a store whose only thread was in a slowed sync. Only a heal skips that wait. The test is `as_root_a_clock_fault_waits_for_a_slow_sync_to_end`. The cost is that each probe of an injection waits up to 5 s during a stalled sync.
