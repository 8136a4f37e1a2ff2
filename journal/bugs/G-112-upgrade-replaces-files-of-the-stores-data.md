# G-112 An upgrade to another image replaces the unchanged files of a data directory that the image seeded under `/var`

Status: open.

An independent test of the fixes of the faults found it. An image upgrade replaces the unchanged files of a data directory that the image seeded under `/var`, and keeps the others. The store rightly refuses the mixture.

What it takes: plain use (`build_images`, and data outside any volume).

Where the cause is: sandbox/src/inside/image.rs:54. Keep the files of a directory that the store has written in. Line numbers are those of the build that was tested.

The fix of G-42 caused it, and stays, since that was an unearned pass. No fix has been tried. [Its test](../../tests/known-bugs/fault-fixes/known_bug_g_112_upgrade_replaces_files_of_the_stores_data.py) is expected to fail.
