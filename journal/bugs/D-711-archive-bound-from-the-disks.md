# D-711 An agent deleted its archive if that was a bind mount of a folder inside one that it empties

Status: fixed.

This is what [D-543's fix](D-543-archive-where-the-agent-deletes.md) left, and its author found it. After `mount --bind DATA/disks/archive /archive`, an agent started with `--archive=/archive`, and removed the archive as the disks of a team.
Neither path leads through the other, so comparing the inodes on the archive's path found nothing. The same held if the archive was mounted somewhere below such a folder.

The first fix looked for other paths to the archive once, at the start. That missed a mount that was made later, and a mount of only a part of the archive.

The agent now reads the mount table before each removal of a folder of its own (`agent/src/server/archive_guard.rs`). It refuses if the folder and the archive, each with the mounts below it, share a subtree of one file system.
It also refuses a folder with any mount below it, which covers a second name from a network or overlay file system. Such a removal could never finish anyway.
The first fix compared inodes, but a `stat` of a stalled network archive would hold up the end of every run, so the guard reads only the table.

Tests: the guard's own, on written tables; `as_root_an_agent_keeps_an_archive_that_is_mounted_into_its_disks_later`, and the three of the start, in `e2e/tests/fleet/start.rs`.

An overlay or a second NFS export has a device of its own, so one that was mounted at or above the removed folder hid the overlap. The guard now takes an overlay's folder to be in each of its layers too,
and names an export by its server and path.

A mount that is made during a removal, and a second name that the mount table does not show, are [J-32](J-32-archive-behind-an-unseen-mount.md).
