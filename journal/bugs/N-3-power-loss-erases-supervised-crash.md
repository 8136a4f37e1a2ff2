# N-3 A power loss erased a crash under a supervisor

Status: fixed.

A supervised server's crash waited for 1 s, in case its parent was a wrapper that would exit too. Only a kill collected a waiting crash. A power loss,
a crash point and a `restart` action dropped it, and a second crash within that second was dropped too.

A crash now enters the node's list of exits at once (`sandbox/src/inside/exits.rs`), and nothing removes it. For that second it is only not reported,
and a wrapper's exit may amend it. A wrapper's status no longer replaces a `SIGSEGV` or a `SIGFPE`, which a damaged disk would then have excused.

Tests, in `crates/platform/sandbox/tests/faults/lifecycle.rs`: `as_root_a_power_loss_does_not_erase_a_crash_under_a_supervisor`,
`two_crashes_within_a_second_under_a_supervisor_are_two` and `a_wrapper_does_not_hide_its_servers_segmentation_fault_behind_its_own_status`.
