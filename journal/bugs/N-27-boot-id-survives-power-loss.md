# N-27 A power loss kept the boot id

Status: fixed.

A store that trusts its unsynced files only while `/proc/sys/kernel/random/boot_id` is unchanged took a power loss for a kill, and got a violation. Every node saw the host's id.

Each node now has a file of its own mounted there (`sandbox/src/inside/boot.rs`). A power loss or a wipe writes a new id, and a kill does not. A persistent disk keeps the id through a restart of its agent, as it keeps unsynced writes: with a new id, that store would have discarded them. `/proc/uptime` is still the host's.

The test is `as_root_a_power_loss_changes_the_boot_id_and_a_kill_does_not` in `sandbox/tests/faults/as_linux.rs`. `as_root_a_node_that_is_recreated_on_its_kept_disk_keeps_its_boot_id` covers the restart.

The kernel lets an unprivileged process mount a new `/proc` only if some old one has no part covered, so at first a store could no longer start a container of its own. The node now keeps a second, whole `/proc` in a directory that the store can't enter. The test is `a_store_that_may_make_a_user_namespace_may_mount_its_own_proc`. A container that mounts its own sees the host's id.
