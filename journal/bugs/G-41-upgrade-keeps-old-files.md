# G-41 An upgrade kept the old build's rendered files

Status: fixed.

An independent test of the operator's tools found it. A plan's `files` turned on a bug in the new build. Every node was upgraded, and the run passed.

Files were rendered only at the first start and after a wipe. The nemesis tells the node which files differ between the two builds, and the node writes those before it starts. Rendering all of them again was rejected, since a store may keep its state in one.

The test is `an_upgrade_renders_the_files_that_it_changes_and_a_saved_disk_has_those_that_the_store_changed`. The first fix synced the whole disk, which caused [G-110](G-110-upgrade-syncs-the-whole-disk.md). A node that dies with its agent between the stop and the start kept the old files, until [G-325](G-325-agent-dies-during-an-upgrade.md).
