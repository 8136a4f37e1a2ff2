# D-721 A correct store was blamed if its host killed a node early in a recovery

Status: fixed.

A tester of the core found it. A toy store needed 6 s to start, and had a limit of 8 s. Its host sent a node SIGKILL 3 s into a planned restart, the watchdog started it again, and the run ended as a `store-failure`.

The nemesis excused a missed limit only for an exit in the second half of the wait, and a successor did not know even of that one. The verdict withdrew later failures only if the plan's own kills could not have done as much.

The verdict now withdraws a missed recovery if a node may have been stopped from outside in its last `store.ready.heal` (`stop_within_limit` in `verdict/src/rules/attribution.rs`). It reads the journal, so it does not matter which nemesis saw the exit.
The tester's four blamed runs are now `invalid`, and its control still passes.

Cost: a store that never recovers is `invalid`, and not a `store-failure`, if its host also stops a node in that time.

Test: `a_missed_recovery_is_not_the_stores_if_its_host_stopped_a_node_within_the_last_limit` in `verdict/tests/hosts.rs`, which failed without the fix.
