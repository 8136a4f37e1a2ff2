# F-2 A store that misses its recovery limit while the nemesis is being replaced can pass, if it has recovered by then

Status: open.

A store was down for 14 s against a limit of 6 s, and passed because the nemesis died twice meanwhile. The start of the wait was only in memory, so
each successor gave the store a whole limit. The same held for the wait for service in a recovery window.

A wait that has lasted 250 ms is now written to the coordination store (`nemesis/src/supervise/recovery_timer.rs`), and a successor continues it. Two
rules keep that from blaming a correct store. The successor watches for at least a quarter of the limit, since the store may have recovered unobserved
and be holding an election now. And if the successor has to start a node, the limit begins again, since nothing restarted that node while there was no
nemesis.

Tests, in `crates/run/nemesis/tests`: `a_new_nemesis_does_not_give_the_store_a_new_limit_to_be_ready_in` and `…_to_serve_in`, each with a control, and
`a_store_has_its_whole_limit_if_the_new_nemesis_had_to_start_a_node`.

At first a store that recovered in that extra quarter passed, although the successor had seen it down after its limit. That run is now `invalid`
(`a_store_that_a_new_nemesis_finds_down_after_its_limit_does_not_pass`).

What is left: a store whose limit ends during the failover, and that has recovered when the successor first asks, is still taken to have been in time. Otherwise any
failover that is longer than the limit would fail a correct store. Cost: two writes to the coordination store for each wait of over 250 ms.

The record shows when the store served again, and judging that case by the record has not been tried.
Its test is `known_bug_f_2_a_store_that_misses_its_limit_while_there_is_no_nemesis_does_not_pass`.
