# B-312 A counter's stale read is called `wrong-sum`, and the wrong read is blamed

Status: open.

An independent test of the models found it. A counter's plainest stale read (add 2, read 0, read 2) is called `wrong-sum`, and the explanation blames the correct read. In a run with only stale reads, 26 of 36 violations were so named.

What it takes: Plain use.

Where the cause is: check/checker/src/promises/sums/mod.rs:65; bounds.rs prefers two observations. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/models/known_bug_b_312_stale_count_called_wrong_sum.py) is expected to fail.
