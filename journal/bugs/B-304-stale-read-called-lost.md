# B-304 A stale read of a set or a counter can be called a lost write

Status: open.

An independent test of the models found it. A store that kept every write is said to have "lost an acknowledged write", with `writes.lost` above 0, for each `set` or `counter` key that retires while reads are stale. A violated key is never read again.

What it takes: Plain use (a store with stale reads).

Where the cause is: check/analysis/src/streaming/groups.rs:317; check/checker/src/promises/mod.rs:109. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/models/known_bug_b_304_stale_read_called_lost.py) is expected to fail.
