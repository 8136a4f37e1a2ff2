# N-5 With `syncs = false`, a disk error destroyed acknowledged writes on every node

Status: fixed.

A store that relies on replication synced in the background, and exited on any disk error. Its plan tolerated one damaged disk. A sync error on all nodes lost 11 to 66 keys, in 9 runs of 12. The disk drops the pages of a failed sync when the store dies, which for such a store is a power loss of that file, and the fault was not counted as damage.

With `syncs = false` the disk now keeps those pages until the next power loss, as Linux does unless it is short of memory. A power loss of such a store already counts towards `tolerates.damaged_disks`. So a sync error destroys nothing, whether it is drawn or scripted, and can still be given to every node.

The alternative was to count a sync error as damage. That would have taken the fault away from every such store that tolerates no damaged disk, and refused their scripts.

The test is `as_root_a_sync_error_destroys_nothing_of_a_store_that_does_not_claim_to_sync` in `e2e/tests/cheats/faults.rs`. In its control the same store claims to sync, and gets its violation. The cost is that a store with `syncs = false` which ignores a failed sync finds its hole only after a power loss. `FuseSpec` has a new field.

A script's crash point with `effect = "power-loss"` escaped the limit in the same way. With `syncs = false` it now counts as the power loss that it is: see `a_crash_point_that_cuts_the_power_damages_the_disks_of_a_store_that_does_not_sync` in `plan/tests/plans.rs`.
