# D-452 The restart after a disk fault killed every node, and the store was blamed for the loss

Status: fixed.

A plan's only fault was a disk error on both nodes of a store that replicates in memory. The store would have served again after 8 s of its limit of
20 s. At 5 s the nemesis killed and started both nodes, and the verdict was a violation with 187 lost keys. A tester of the faults found it.

The restart that a disk fault earns came after a quarter of the limit, on all its nodes at once, whatever the plan said that the store survives.

The nemesis now asks whether a drawn fault or a scripted step kills as many nodes, or whether the store tolerates the loss of their disks
(`nemesis/src/fault_budget.rs`). Such losses add up in a store that repairs none. If neither holds, it waits for whole limits before the restart, and first
journals it as `excess_kill`. The verdict then withdraws violations unless one was seen earlier, as it does after a kill from the host. The restart
remains a SIGKILL: a SIGTERM first would not save a store that keeps its data in memory.

Tests: `a_restart_that_kills_more_nodes_than_the_plan_does_waits_for_the_whole_limit_and_is_journalled` and
`restarts_that_count_as_damage_add_up_in_a_store_that_repairs_none` in `crates/run/nemesis/tests/recoveries`, and
`a_write_that_a_restart_of_too_many_nodes_may_have_lost_is_not_the_stores` in `crates/check/verdict/tests/hosts.rs`.

Cost: in a plan with no such kills, a store that needs the restart waits four times as long for it. A real loss that shows only afterwards is `invalid`
until the plan has `kill`. The fault journal has one more optional field.
