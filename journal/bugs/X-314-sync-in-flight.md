# X-314 A simulated power loss completed the syncs in flight

Status: fixed.

- **Found by** an independent tester, and by a review as X-951.
- **How it showed.** A store that acknowledged a write while its sync ran passed 101 simulated power losses. On the real engine it lost writes.
- **Cause.** Before it cut the power, the kernel gave the disk what guests had stored to mapped pages. So that those writes would fire no trigger, it first *expedited* the disk, which also completes every sync that is held.
- **Fix.** `Disk::abandon_syncs` ends the held syncs unsaved, and then expedites. A crash point at a log line takes the same path. One at a file operation was right already.
- **Test.** `a_sync_that_is_in_flight_at_a_power_loss_saves_nothing`.
