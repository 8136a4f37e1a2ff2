# G-40 A restart of an agent empties `/shared`, which breaks incremental backups

Status: open.

An independent test of the operator's tools found it. A restart of a node's agent deletes its `/shared`. The next incremental backup succeeds with only its increment, and what the restore then lacks is a `violation`. By reading, on more nodes that copy also replaces the other machines' good ones.

What it takes: an ordinary fault of the tester, and backups that build on earlier ones.

Where the cause is: crates/platform/sandbox/src/sandbox.rs:278; crates/run/nemesis/src/episode/recovery.rs:339 only forgets the last backup. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/upkeep/known_bug_g_40_agent_restart_empties_shared.py) is expected to fail.
