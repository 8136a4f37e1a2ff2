# G-5 `writes.unobserved` is 0 for locks and blind transactions

Status: open.

An independent test of the core found it. `writes.unobserved` is 0 for locks and blind transactions, with no note, although 114 of 315 and 237 of 1,414 writes were never read.

What it takes: Plain use.

Where the cause is: check/analysis/src/streaming/groups.rs:255 sets only `writes.lost`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/group-models/known_bug_g_5_group_models_count_no_unobserved_write.py) is expected to fail.
