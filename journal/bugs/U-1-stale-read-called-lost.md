# U-1 The README's example said that etcd lost acknowledged writes, and it lost none

Status: fixed.

With serializable reads, etcd only serves stale reads. Yet in 3 runs of 4 the result said that some keys "lost an acknowledged write". In most of them that write had never been acknowledged.

A register's witness shows two values in an impossible order, and the diagnosis took the last read for the wrong one. If the two writes are not ordered, because one is unknown or they overlap, the earlier read may be the stale one.
Lists had the same flaw: an unknown append that was read once and then vanished was called lost.

A write is now called lost only if the witness shows that it was acknowledged, and that the value which stayed was there before it began. Anything else is a `stale-read`. The verdict is `violation` either way.
The cost is that a real loss whose order the witness does not show is called a stale read.

Test: `no_write_is_called_lost_unless_it_was_acknowledged_and_came_after_the_value_that_stayed` in `checker/tests/diagnoses.rs`.
