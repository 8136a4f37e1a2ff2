# X-606 An append that was gone for good was called a stale read

Status: fixed.

An independent tester found it, in 3 of 5 runs with a busy list. `writes.lost` was 0.

Any read that did not precede the first bad one counted as the value's return, although one that overlaps it may have seen the value before it vanished. Now the value came back only if a read that follows the bad one has it, or if no read follows the last that had it. A register's diagnosis already asked for a later read.

The test is `an_append_is_lost_if_it_is_missing_after_the_last_read_that_saw_it` in `checker/tests/diagnoses.rs`. Such a violation's signature changes from `append/stale-read` to `append/lost-write`.
