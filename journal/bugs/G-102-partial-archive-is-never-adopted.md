# G-102 After a restore of etcd, an archived run that has lost a file is neither listed nor repaired

Status: open.

An independent test of the fixes of the fleet found it. An archived violation that has lost one log on both keepers never gets its entry back after a restore of etcd. It is neither listed nor repaired, so two lost copies, far apart, lose it.

What it takes: G-47 and G-51 together, and two later losses.

Where the cause is: crates/run/agent/src/archive/adoption.rs:61 requires `is_good()`. Fix: accept `Partial` if a second holder has the same manifest. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/fleet-fixes/known_bug_g_102_partial_archive_is_never_adopted.py) is expected to fail.
