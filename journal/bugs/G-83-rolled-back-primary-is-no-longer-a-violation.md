# G-83 A `weak-reads` primary that loses an idle key's last write gets `invalid`, and no violation

Status: open.

An independent test of the fixes of the clients found it. A `weak-reads` primary loses the last write of 12 idle keys. The run is only `invalid`: "12 keys had no final read from every replica".

What it takes: A planned kill.

Where the cause is: run/driver/src/workloads/weak_reads.rs:110 tries a swap only from null. Line numbers are those of the build that was tested.

The fix of G-7 caused it, and stays, since that was an unearned pass. No fix has been tried. [Its test](../../tests/known-bugs/client-fixes/known_bug_g_83_rolled_back_primary_is_no_longer_a_violation.py) is expected to fail.
