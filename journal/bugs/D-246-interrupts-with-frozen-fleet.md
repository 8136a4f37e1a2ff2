# D-246 Ctrl-C and SIGTERM were ignored for 30 s if no agent answered

Status: fixed.

With every agent frozen, five Ctrl-C and a SIGTERM did not end `faultline run --fleet`. It went on for 31 s before the run had begun, and for 36 s during it.
[F-19](F-19-interrupts-ignored.md) made the command listen while it fetches. Nothing listened while it looked for an agent, listed the run, withdrew a run that had not begun, or asked the run to end.

Each of those waits now ends at an interrupt. A withdrawal has 3 s to finish after a further signal, as a fetch has. If it is cut short, the claim expires after 20 s, and `fleet runs` may list the run as `unarchived` until it is deleted.

The test is `as_root_an_interrupt_ends_a_command_whose_whole_fleet_is_frozen`, in `e2e/tests/fleet/endings.rs`.
