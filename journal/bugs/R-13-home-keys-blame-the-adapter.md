# R-13 With `home_keys = "all"`, a correct run was `invalid` and its adapter was blamed

Status: fixed.

With the reference 80 ms away, the result said that an operation succeeded on a node that was paused throughout it.

A home key's operations are placed from stamp to stamp, which keeps their order and can be early by the reply's delay. With only home keys, those times were compared with the faults' windows, so an operation
that began after the heal fell inside the pause.

Each home operation now carries the margin that widens it to its measured bounds (`record/src/margin.rs`), and is widened before it is compared with a fault.

Test: `a_home_key_shows_that_a_paused_node_answered_only_if_it_really_did` in `analysis/tests/clocks.rs`, with its control.
