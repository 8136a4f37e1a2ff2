# J-65 A power loss does not reset the uptime

Status: fixed.

A review of the journal found it. It is what [N-27](N-27-boot-id-survives-power-loss.md) left. A store that detects a reboot by `/proc/uptime`, or by the boot id in a `/proc` that it mounts itself, takes a power loss for a kill.

From a node's first power loss or wipe on, each program that init starts enters a time namespace in which the uptime, which is `CLOCK_BOOTTIME`, began at 30 s (`sandbox/src/inside/uptime.rs`). At 0, a store could take a time of 0 for a recent one, which it can't on a real machine.
The child makes the namespace itself, so init's own timers and threads are untouched. Init subtracts the lag wherever it converts the store's deadlines, and adds it when it sets a `timerfd` for the store. A persistent disk keeps the lag, since a restart of the agent is no reboot.

The first version reset the monotonic clock too, as a real reboot does, and passed its tests. But three of the small stores that serve as correct controls, in the audit and elsewhere, take that clock for one that all nodes and all restarts share, and plans like theirs passed before. So it goes on. The uptime is then behind it, which Linux allows only in a time namespace. A store that detects a reboot by the monotonic clock alone is still blamed, and one that trusts it across a reboot is not caught.

The tests are `as_root_a_power_loss_resets_the_uptime_and_neither_a_kill_nor_a_new_agent_does` and `a_deadline_by_an_uptime_that_has_been_reset_outlasts_the_slowing_of_its_clock`.

Linux has no namespace for the boot id, so a `/proc` that the store mounts itself still shows the host's. A kernel without time namespaces keeps the old uptime, and the node's log says so.
