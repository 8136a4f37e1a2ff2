# B-406 The schedule hid every fault of a kind behind a restore

Status: fixed.

An independent test of the operators' tools found it: 2 of 8 runs of a correct store were `invalid`, since every fault of some kind had been drawn between a backup and its restore. No scheduler knew of restores.

`schedule/restores.rs` follows them in the episodes. A hidden kind is injected again at the end. A drawn restore that would have too little to keep, or would excuse too much, becomes a backup.
A run in which no restore had anything to keep gets one that has.

The test is `every_drawn_schedule_has_a_restore_with_values_to_keep_and_hides_no_kind`, with 100 seeds at each of two bounds on staleness.

Cost: the load may run on for those faults, and for twice `max_staleness`. With a large `max_staleness` there are fewer restores.
