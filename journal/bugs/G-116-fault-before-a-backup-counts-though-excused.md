# G-116 A script's fault that ends just before its backup counts, although the restore excuses its losses

Status: open.

An independent test of the fixes of the faults found it. The plan's only kill ends 2.7 s before a restore of the same script, within `max_staleness`. It counts, though the restore excuses all that it lost.

What it takes: plain use (one script with a fault and a restore).

Where the cause is: verdict/src/restores.rs:35. Also require that the fault lasts until the backup. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/fault-fixes/known_bug_g_116_fault_before_a_backup_counts_though_excused.py) is expected to fail.
