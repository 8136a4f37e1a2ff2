# G-113 An upgrade to another image leaves an emptied directory where the new image has a link

Status: open.

An independent test of the fixes of the faults found it. The old image's emptied directories stay in `/var`, so the new image's link of the same name is never made.

What it takes: plain use (a directory that becomes a link).

Where the cause is: sandbox/src/inside/image.rs:54,172. Remove the old image's directories that are left empty. Line numbers are those of the build that was tested.

The fix of G-42 caused it, and stays, since that was an unearned pass. No fix has been tried. [Its test](../../tests/known-bugs/fault-fixes/known_bug_g_113_upgrade_keeps_the_old_images_directories.py) is expected to fail.
