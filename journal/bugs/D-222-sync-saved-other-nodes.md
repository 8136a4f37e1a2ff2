# D-222 A `sync` on one ext4 node saved every other node's unsynced writes

Status: fixed.

The nodes of a machine share its kernel, and `sync` reaches all of its file systems. So one call by a store on ext4 saved what a power loss of another node should have dropped, in that run or any other on the machine, and could hide a missing `fsync`.

Init now traps `sync` on ext4 as it does on FUSE, and syncs only the node's own disk. It does nothing else meanwhile. The test is `as_root_a_sync_saves_all_of_its_own_ext4_disk_and_nothing_of_another_nodes` in `sandbox/tests/faults/as_linux.rs`.

Any other program on the host can still call `sync`, as can a node that has no disk of its own. The tests that expect ext4 to lose a write now keep a second disk with an unsynced write (`host_sync.rs`). A trial that fails is void only if that write was saved too, before Linux would have written it back by itself, and one trial must pass.
