# B-304 A stale read of a set or a counter can be called a lost write

Status: fixed.

An independent test of the models found it. A store that kept every write is said to have "lost an acknowledged write", with `writes.lost` above 0, for each `set` or `counter` key that retires while reads are stale. A violated key is never read again.

What it takes: Plain use (a store with stale reads).

A write is called lost if the key's last read lacks it, and the last read of a violated group was the stale one. A group whose anomaly is `lost-write` is now read again after the last heal, and is then named and counted afresh. If that read gets no answer, the violation stands as it was.

The test is `a_write_that_is_missing_at_retirement_is_lost_only_if_it_still_is_after_the_last_heal`. It costs one more final read for each such group. The live view, and a run that ends before its final reads, still go by the last read that there is.
