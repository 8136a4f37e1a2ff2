# J-65 A power loss does not reset the uptime

Status: open.

A review of the journal found it. It is what [N-27](N-27-boot-id-survives-power-loss.md) left. A store that detects a reboot by `/proc/uptime`, or by the boot id in a `/proc` that it mounts itself, takes a power loss for a kill.
`as_root_known_bug_j_65_a_power_loss_resets_the_uptime` in `sandbox/tests/faults/as_linux.rs` shows the first.

No fix has been tried. A time namespace could reset the uptime. It would have to move the monotonic clock too, which Linux never has ahead of the uptime, and init's conversions of deadlines assume that it shares that clock with the store. Linux has no namespace for the boot id.
