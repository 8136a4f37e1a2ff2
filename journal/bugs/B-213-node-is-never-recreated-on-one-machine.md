# B-213 On one machine with directory disks, a node whose init the host killed is not made again, which costs 90 s

Status: open.

An independent test of the verdict found it. On one machine with directory disks, a node whose init the host killed is never started empty, though `tolerates` allows it. Each attempt fails with "n3.disk: File exists". The run loses 90 s, and then passes on a fresh cluster.

What it takes: an ordinary fault, `damaged_disks = 1`.

Where the cause is: `crates/platform/sandbox/src/inside/disk.rs:345`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/verdict/known_bug_b_213_node_is_never_recreated_on_one_machine.py) is expected to fail.
