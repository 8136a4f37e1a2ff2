# G-110 An upgrade synced the store's own files

Status: fixed.

An independent test of the fix of [G-41](G-41-upgrade-keeps-old-files.md) found it. A store did not sync the checkpoint that it wrote on SIGTERM. It passed an upgrade followed by a power loss, which had been a violation.

The node synced its whole disk to make the new build durable. It syncs only the files that it changed, and their directories. The test is `as_root_an_upgrade_syncs_its_own_files_and_not_the_stores`.

On a disk with a journal, those syncs still commit the store's pending changes to directories, as any sync does.

The first version of the fix lost the new files at a power loss, since the FUSE disk saved no name for a sync by init. Its test showed that. Init's sync of a directory now saves names as the store's does.
