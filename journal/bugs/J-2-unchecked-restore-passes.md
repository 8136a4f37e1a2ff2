# J-2 A restore whose keys were overwritten unread passed

Status: fixed.

It was known from the design (also W-2), and an independent test of the operators' tools reproduced it. The nemesis announced a restore and waited 500 ms. Drivers that were frozen for 1.7 s then overwrote
a key that the backup lacked, and the run passed on the strength of another restore. With only one restore, the same freeze made a correct store's run `invalid` (B-410).

A restore now waits until each registered driver has acknowledged its notice, which a driver does once its last call to an old key has ended. One key that no read showed, after any restore, rules out a pass
in the verdict and in the verifier. The excused time begins after the acknowledgements.

The tests are in `nemesis/tests/actions/restores.rs`, `driver/src/restores.rs` and `checks/restores.txt`, whose case "One checked restore is enough" asserted the bug.
The reproduction got its violation in 8 attempts of 8, and B-410's passed in 4 of 4.

Cost: a restore may wait for `workload.timeout`, or for a frozen driver's eviction.

One assumption remains: a write with no answer that began before the restore is taken not to reach the restored store. A driver that thaws after its eviction, or an adapter that resends, can break that.
