# D-711 An agent deleted its archive if that was a bind mount of a folder inside one that it empties

Status: fixed.

This is what [D-543's fix](D-543-archive-where-the-agent-deletes.md) left, and its author found it. After `mount --bind DATA/disks/archive /archive`, an agent started with `--archive=/archive`, and removed the archive as the disks of a team.
Neither path leads through the other, so comparing the inodes on the archive's path found nothing. The same held if the archive was mounted somewhere below such a folder.

The agent now works out from `/proc/self/mountinfo` which other paths lead to the archive, and applies D-543's rule to each. A path counts only if it has the archive's inode, so a misread table can't keep a rightly configured agent from starting.

The check is made once, at the start. It does not see a mount that is made later, a mount of only a part of the archive, or a second name that a network or overlay file system gives the same files.

Tests: `as_root_an_agent_does_not_start_with_an_archive_that_is_bound_from_its_disks` and `as_root_an_agent_does_not_start_with_an_archive_that_is_mounted_below_its_disks` in `e2e/tests/fleet/start.rs`.
