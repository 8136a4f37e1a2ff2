# G-200 A bit flip that the store had mended excused any later abort

Status: fixed.

An independent test of the fix of [G-310](G-310-late-damage-gets-no-repair.md) found it. With `repair` and `repairs`, a corruption lasted until the node's next exit. A store that had rebuilt its index at once aborted 12 s later, and passed.

Such damage accounts for an exit only in the 10 s after the recovery, as a wipe does. A later exit is inconclusive: a store that has only now found the damage looks the same as one that crashed.
The test is `an_abort_long_after_damage_that_awaits_its_repair_is_inconclusive` in `nemesis`. The cost is that a correct store which finds damage that late is `invalid`.
