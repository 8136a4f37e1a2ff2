# N-9 The promised restart after a disk fault was skipped on three paths

Status: fixed. Also reported as P-1.

A store may stay read-only after a disk fault until it is restarted. The nemesis restarted it only after an episode whose faults were all confirmed.
So a correct store got `store-failure` if it saw a full disk by `statvfs`, if the nemesis was replaced or a machine was out during the fault, or if
another step was unconfirmed.

A node's exposure ([N-1](N-1-later-fault-excuses-crash.md)) now says whether its disk has failed or been full since its process started. Every
recovery goes through the same early restart, and both waits that can end in `no-recovery` first call `restart_after_disk_faults`.

Test: `a_node_is_restarted_after_a_disk_fault_however_the_episode_ends` in `crates/run/nemesis/tests`. [N-10](N-10-read-only-shard.md) has the
controls and the cost.
