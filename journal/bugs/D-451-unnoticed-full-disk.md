# D-451 A full disk that a node never noticed excused its crash

Status: fixed.

Every disk was filled, and n3 made no request of its own. It aborted 6 s after the heal, as it woke from a pause of a later episode, and the run passed.
If it hung instead, it was restarted "since its disk was healed", and the run passed too. A tester of the faults found it.

[N-1](N-1-later-fault-excuses-crash.md) never withdrew the excuse of a full disk, because a store can see one with `statfs` and no probe showed that.

The FUSE daemon now notes a `statfs` of the store's while the disk is full. The probe `FullDiskUnnoticed` is confirmed if there was none, and no request
ran out of space. The nemesis asks it as it judges an exit during the fault, and at the heal, also a successor's. It then withdraws the excuse and the
restart. Only a confirmed probe does so: a node that does not answer, or that was created again, keeps its excuse. A node that noticed still has 10 s
after the heal.

Tests: `a_full_disk_excuses_no_exit_of_a_node_that_did_not_notice_it` and `a_full_disk_earns_no_restart_for_a_node_that_did_not_notice_it` in
`crates/run/nemesis/tests/excuses`, and `as_root_a_full_disk_is_unnoticed_until_the_store_meets_it_or_asks_for_its_room` in the sandbox's tests.

Cost: one more probe at each heal of a full disk, and one more condition in the agents' protocol. A store that polls its free space has noticed every
full disk, so an unrelated abort of it in those 10 s is still excused.
