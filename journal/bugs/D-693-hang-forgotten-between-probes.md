# D-693 With a timeout of several limits, a group whose reads hung could pass, because its driver forgot the hang between two probes

Status: fixed.

A tester of the fix of [D-601](D-601-hang-with-a-timeout-near-the-limit.md) found it, in a toy log store with a `ready.heal` of 4 s and 12 workers a driver. Every read of one topic hung from a restart until the next kill.
With a timeout of 20 s, 1 run of 3 passed, although no read of that topic had succeeded for 23 s. With 12 s, 1 of 4 did.

The driver forgot a hung part a quarter of the limit after its last call ended. But a lane that hangs gets only probes, which were 2 s and 3.3 s apart there (`probe_gap` in `lanes.rs`), so the driver itself held the next call back.
A probe also goes to any one part of the group. That part's hang began after the nemesis had begun to wait, so it did not count.

A hang now lasts while a call to its part waits for a permit. It also lasts while a call of the same kind to another part of its group waits or is in flight, until one of those succeeds. Nothing changes if the timeout is under half of the limit.
A cap on `probe_gap` is no fix: see [D-694](D-694-no-probe-within-the-limit.md).

The tests are `a_hang_is_remembered_while_the_next_call_of_its_group_waits_for_a_probe_and_hangs` and `once_another_part_has_served_only_its_own_calls_prolong_a_hang`, with two controls, in `session/hung.rs`. No test covers the call from `Shared::admit`. With the fix, the tester's store passed none of 8 runs.

Cost: if the timeout is at least half of the limit, a lost call may extend a window until the lane's next probe is answered. If the group serves no such call for two limits and one timeout, the run is `invalid`.
A hang is still forgotten if its group is offered no such call for a quarter of the limit, as when other groups' calls hold all of the driver's workers.
