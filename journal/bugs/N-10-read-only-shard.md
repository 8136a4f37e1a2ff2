# N-10 A shard that a disk error left read-only was blamed if it was first written to later

Status: fixed.

The restart after a disk fault was offered only just after the heal. A store whose cold shard was read-only seemed to serve then, and got
`store-failure` when a write reached that shard.

Whenever the store reaches its limit, the nodes that have had a disk fault since they started are now restarted first, and the limit begins again
([N-9](N-9-no-restart-after-disk-fault.md)). A disk error that no request met earns no restart.

Test: `a_shard_that_is_found_read_only_long_after_a_disk_error_gets_one_restart` in `crates/run/nemesis/tests`. Its controls are a store that the
restart does not help, and one that had only a slow disk.

At first that restart also ended any unrelated hang, so a store that deadlocked after a pause passed if a disk of its had once been full. Now the run
is `invalid` if the disk faults were all in earlier episodes, and what the restart cured was readiness, a whole node, or all reads or writes. The test is
`a_hang_after_a_later_fault_does_not_pass_because_a_disk_error_earned_a_restart`.

Cost: such a run waits out one limit, and a correct store that stops as a whole only episodes after its disk failed is `invalid`.

An unrelated hang of single keys that the restart ends goes unreported, and no black-box tester can do better. In a correct store, n1's copy of a shard is read-only after
its disk error, and a later pause makes n1 that shard's leader. In a broken one, the pause deadlocks the shard on n1. Both serve the key until the pause, refuse it
afterwards, and serve it once n1 is restarted. The restart is listed under `unplanned`, and a plan with no disk faults finds the deadlock. It is among
[the limits](../../docs/results/limits.md).
