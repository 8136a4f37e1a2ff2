# G-113 An upgrade left an emptied directory where the new image has a link

Status: fixed.

An independent test of the fix of [G-42](G-42-upgrade-keeps-old-var.md) found it. The new build did not find its settings, and was blamed for exiting.

The upgrade removed the old image's files and links, and no directory. It also removes each of that image's directories that is left empty and is no directory in the new image.

The test is `an_upgrade_replaces_a_directory_with_a_link` in `sandbox/tests/faults/upgrades.rs`, which failed before the fix. The finder's script passes.
