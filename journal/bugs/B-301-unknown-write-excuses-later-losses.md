# B-301 Under `eventual`, one unknown write excused every later loss of its key

Status: fixed.

An independent test of the models found it. A store applied a write, answered that it had timed out, and later replayed it over newer writes. It lost 483 acknowledged writes and passed, "with read-after-write".

An unknown write had no end, so no other write could follow it, even after reads had seen its value. The page, the checker, the verifier and the tests' oracle all stated that one rule, and so they agreed.

A value's write has now taken effect by the end of the first read of that value, as it already had under `ttl`. A write that was read and never acknowledged still binds no other read, since a quorum store may show it once and then drop it.
An unknown write that no read has seen may truly arrive late. `writes.excused` counts those that overtook a later write.

The tests are in `checker/tests/promises/unknown_writes.rs`: `an_unknown_write_that_was_read_cannot_replace_a_later_write`, and a simulated correct store whose unknown writes are delayed, which restates no rule.
