# D-693 With a timeout of several limits, a group whose reads hung could pass, because its driver forgot the hang between two probes

Status: fixed.

A tester of the fix of [D-601](D-601-hang-with-a-timeout-near-the-limit.md) found it, in a toy log store with a `ready.heal` of 4 s and 12 workers a driver. Every read of one topic hung from a restart until the next kill.
With a timeout of 20 s, 1 run of 3 passed, although no read of that topic had succeeded for 23 s. With 12 s, 1 of 4 did.

The driver forgot a hung part a quarter of the limit after its last call ended. But a lane that hangs gets only probes, which were 2 s and 3.3 s apart there (`probe_gap` in `lanes.rs`), so the driver itself held the next call back.
A probe also goes to any one part of the group. That part's hang began after the nemesis had begun to wait, so it did not count.

A first fix made a hang last while a call of its group waited for a permit. A hang was still forgotten if its group was offered no such call for a quarter of the limit.

A driver now only logs its waits, and forgets nothing that counts. The verdict adds up a group's waits in a recovery window until one of its calls succeeds, whatever pauses lie between them.
Half of the way into the limit the lost requests are abandoned, so they no longer hold back the next call ([the design](../availability.md)).

Test: "A group's hangs add up, although its driver had no call to offer between them" in `verdict/tests/golden/scripts/availability/keys.txt`.

That left a group which was offered no further read before the next fault. The verdict can't hold that against a run, since a correct store's group also fails a last read now and then.
So the driver asks again: once the load has left a failed read alone for a sixteenth of the limit, steps are aimed at that group until one reads it. Its wait then runs to the limit like any other.
The test is `the_load_keeps_reading_a_group_whose_read_has_timed_out`.
