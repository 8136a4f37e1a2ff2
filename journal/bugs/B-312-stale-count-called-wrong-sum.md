# B-312 A counter's stale read was called `wrong-sum`, and the wrong read was blamed

Status: fixed.

An independent test of the models found it, and reported: A counter's plainest stale read (add 2, read 0, read 2) is called `wrong-sum`, and the explanation blames the correct read. In a run with only stale reads, 26 of 36 violations were so named.

Where the cause is: check/checker/src/promises/sums/mod.rs:65; bounds.rs prefers two observations. Line numbers are those of the build that was tested.

Fix: the checker prefers two reads to one for a short witness. It takes the earlier one alone if that is wrong by itself.

Test: `a_counters_stale_read_is_not_blamed_on_the_next_read`, which failed before the fix.
