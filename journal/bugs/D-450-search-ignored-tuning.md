# D-450 The default scheduler ignored a tuned `hold`, and shrank a tuned `by`

Status: fixed.

With `tune.pause.hold = "6s..7s"`, a store that aborts after a pause of 5 s passed, since no pause lasted 2 s. With `"100ms..200ms"`, a store that
survives only short pauses was blamed for pauses of up to 7.6 s. With `tune.slow-disk.by = "1500ms..2s"`, the only slow disk of a run was by 19 ms.
A tester of the faults found it.

The search's patterns time their faults by elections and never read a kind's hold, and they capped a background delay or slow disk at a sixth of an
election. Any such fault confirmed its kind, so the single fault that would have followed the plan was never injected.

A kind with a tuned hold or size is now in the required first round, as one with named targets is. The patterns leave out a kind with a tuned hold, and
do not cap a tuned size. A plan with neither draws the same schedule for a seed as before.

Tests: `a_kind_with_a_tuned_hold_is_held_for_that_long_and_no_other_time` and
`a_kind_with_a_tuned_size_always_has_that_size_and_comes_first_with_its_whole_hold`, in `crates/run/nemesis/tests/search.rs`.

Cost: a kind with a tuned hold takes no part in sequences of faults. `etcd-no-fsync.toml`, `nats-power-loss.toml` and `nats-sync-always.toml` now get
what they ask for: power losses of all nodes, for 1 s each.
