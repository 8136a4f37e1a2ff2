# N-10 A shard that a disk error left read-only was blamed if it was first written to later

Status: fixed.

The restart after a disk fault was offered only just after the heal. A store whose cold shard was read-only seemed to serve then, and got
`store-failure` when a write reached that shard.

Whenever the store reaches its limit, the nodes that have had a disk fault since they started are now restarted first, and the limit begins again
([N-9](N-9-no-restart-after-disk-fault.md)). A disk error that no request met earns no restart.

Test: `a_shard_that_is_found_read_only_long_after_a_disk_error_gets_one_restart` in `crates/run/nemesis/tests`. Its controls are a store that the
restart does not help, and one that had only a slow disk.

At first that restart also ended any unrelated hang, so a store that deadlocked after a pause passed if a disk of its had once been full. Now the run
is `invalid` if the disk faults were all in earlier episodes. The test is `a_hang_after_a_later_fault_does_not_pass_because_a_disk_error_earned_a_restart`.

For a time a hang of single keys still passed, since two stores look the same. In a correct one, n1's copy of a shard is read-only after
its disk error, and a later pause makes n1 that shard's leader. In a broken one, the pause deadlocks the shard on n1. But that shows only that this run can't blame the store, and not that it
has earned a pass. A replay of the later episode alone tells the two apart, and the run's reason says so.

Cost: such a run waits out one limit, and a correct store that refuses a key for a whole limit only episodes after its disk failed is `invalid`.
