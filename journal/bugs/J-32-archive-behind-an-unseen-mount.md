# J-32 An agent could delete its archive through a late mount, or through a name that the mount table does not show

Status: fixed.

A review of the journal listed it, also as W-37. [The guard](D-711-archive-bound-from-the-disks.md) reads the mount table once before a removal, and both cases escape that.

**A mount during the removal.** No removal descends into a mount point any more. The kernel decides that as each directory is opened (`sandbox/src/beneath.rs`).

**A second name,** such as another name of one NFS server. In `cache`, `disks` and `.scratch` the agent deletes [only its own names](J-38-operators-files-in-a-taken-folder.md), which no archived copy has.
In `runs`, pruning leaves each attempt's folder, and any folder that has an archive's manifest.

Tests: `as_root_a_removal_does_not_descend_into_a_mount` and `pruning_a_run_leaves_an_archived_copy_that_is_in_its_folder`. Both failed before the fix. No test has a real NFS server.

Cost: if a team makes such a name in its run's folder, those files stay until `fleet delete`, and count against its share of the disk.
