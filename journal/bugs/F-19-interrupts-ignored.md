# F-19 Ctrl-C and SIGTERM were ignored while a run was fetched or salvaged

Status: fixed.

With the keepers frozen, `faultline run` went on for a minute after five Ctrl-C and a SIGTERM. The command had replaced the signals' handlers, and nothing listened once the run had ended.

The command now listens until it returns, and checks a broken run on another thread. After one signal the fetch has 3 s to finish, and a second ends it at once. The command then exits with 70, and says how to fetch the run.

Test: `as_root_an_interrupt_ends_a_command_that_waits_for_frozen_keepers` in `e2e/tests/fleet/endings.rs`.
