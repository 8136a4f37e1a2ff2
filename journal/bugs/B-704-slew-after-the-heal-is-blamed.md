# B-704 A clock that was still slow after its heal got a store blamed

Status: fixed in part.

An independent test of the faults found it. After a `clock-rate` of +50% the clock runs at half speed to pay back its lead, and the limits were judged meanwhile. A store that needs 3 s of its 5 s got a
`no-recovery`, and one with writes of 30 ms missed a limit of 50 ms.

The nemesis waits for the slew before it opens the recovery window (`nemesis/src/episode/slew.rs`). The test is `a_recovery_begins_only_once_a_steep_slew_is_over`.
The cost is that such an episode takes twice as long, and that `timing.longest_recovery_s` includes the wait.

A slew of 10% stretches the store's timers by 11%, and is awaited only in a plan with objectives. A clock that ran over 50% fast slews at 10% for up to nine times as long as its fault, and that is never awaited.
So a store that is within 11% of a limit can still miss it there.

The whole wait hid slow recoveries, so [G-91](G-91-slew-hides-a-slow-recovery.md) shortened it.
