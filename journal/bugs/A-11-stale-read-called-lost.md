# A-11 A stale read was called a lost write when values repeat

Status: fixed.

The explanation said that the newer value never came back, although it was read again. The diagnosis discounted every later read of a value that was ever written again, even a read that ended before that write began.

A write now explains only the reads that did not end before it began. If the value is seen only after such a write, the explanation says that, and not "never".

Test: `a_value_that_is_read_before_it_is_written_again_was_not_lost`, in `checker/tests/diagnoses.rs`.
