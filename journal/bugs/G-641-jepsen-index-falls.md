# G-641 A Jepsen file that is out of order gets a verdict by position

Status: fixed.

An independent test of history files found it. Files of single processes were joined end to end, so `:index` and `:time` went backwards. A stale read passed, and a legal history was a violation. So were two legal runs in one file.

The reader takes position for time, and kept `:index` only to show it in witnesses. It now refuses a file (exit 2) in which a client's `:index` falls, and names both lines. An index may skip, as in the file of one key, or repeat. A completion may have its invocation's index, for files that number operations and not entries.

Sorting the entries would need the whole file in memory, and would interleave two runs. `:time` is still not used, since threads may read the clock in one order and log in another. So a file with no `:index`, such as a `history.txt`, is still judged by position.

Tests: `entries_that_are_out_of_order_by_their_index_are_refused` in `tests/e2e/tests/check/shapes.rs`, and `an_index_changes_no_verdict_unless_it_falls` in `crates/check/analysis/tests/jepsen_files.rs`, on 500 seeded files.
