# G-50 Saved disks lost the state that a store kept in a rendered file

Status: fixed in part.

An independent test of the operator's tools found it. The later run got the plan's first text again, and a correct store was blamed. Every rendered file was left out by its path. One is left out only if it still holds what the node last wrote there. The test is `an_upgrade_renders_the_files_that_it_changes_and_a_saved_disk_has_those_that_the_store_changed`. Such a file takes the place of the later plan's own, so [G-114](G-114-saved-disk-overrides-configuration.md) limited the fix to `/data`.
