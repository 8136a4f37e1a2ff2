# G-644 A legal `rw-register` file whose registers begin as 0 is a violation

Status: fixed.

An independent test of history files found it. Once a transaction had two steps, a read of the 0 that the test's set-up had inserted was a `corrupt-value`, and `--initial 0` was refused. The same operations with one step each got exit 2, and passed with that flag.

Only the decoder of single registers knew of first values. The decoder of transactions now takes `--initial` too, and turns a read of that value into a read of an empty key. A read of `nil` is then a corrupt value. With no flag, a violated file that reads 0 and never `nil` is checked again as beginning at 0, and gets exit 2 if it is legal that way.

An implied first transaction, as single registers have, would be wrong: a level that ignores real time could order it after others, and so pass a lost update.

If the file also writes the first value, a read of it has two meanings. A legal order in which each means the first value is a pass, and the lack of one is `unknown`. That showed a second case, for single registers too: a violation under the guess of `nil` stood if the check from 0 was `unknown`. Such a file now gets exit 2 as well. The cost is that it needs `--initial nil` to get its violation.

Tests: `transactions_that_are_legal_only_if_registers_begin_at_0_need_a_flag` in `tests/e2e/tests/check/shapes.rs`, and `registers_that_begin_with_a_value_get_the_verdict_of_empty_ones` in `crates/check/analysis/tests/jepsen_files.rs`, on 500 seeded files at three levels.
