# N-27 A power loss kept the boot id

Status: fixed.

A store that trusts its unsynced files only while `/proc/sys/kernel/random/boot_id` is unchanged took a power loss for a kill, and got a violation. Every node saw the host's id.

Each node now has a file of its own mounted there (`sandbox/src/inside/boot.rs`). A power loss or a wipe writes a new id, and a kill does not. A node that is recreated after its agent restarts gets a new id too, which looks like a reboot that lost nothing. `/proc/uptime` is still the host's.

The test is `as_root_a_power_loss_changes_the_boot_id_and_a_kill_does_not` in `sandbox/tests/faults/as_linux.rs`. One cost: the kernel lets no unprivileged process mount a new `/proc` where part of the old one is covered, so a store can't start a container of its own.
