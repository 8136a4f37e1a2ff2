# D-711 An agent deletes its archive if that is a bind mount of a folder inside one that it empties

Status: open.

This is what [D-543's fix](D-543-archive-where-the-agent-deletes.md) leaves, and its author found it. After `mount --bind DATA/disks/archive /archive`, an agent starts with `--archive=/archive`, and removes the archive as the disks of a team.
Neither path leads through the other. The same holds if the archive is mounted somewhere below such a folder.

The agent now compares inodes, which finds an emptied folder that is itself a mount of the archive or of a folder above it. That fails here, since no folder on the archive's path is an emptied one.
What is left to try is to compare the devices and roots in `/proc/self/mountinfo`. It was not built, because a mistake there keeps a rightly configured agent from starting. No check at the start sees a mount that is made later.

Test: `as_root_known_bug_d_711_an_agent_does_not_start_with_an_archive_that_is_bound_from_its_disks` in `e2e/tests/fleet/start.rs`.
