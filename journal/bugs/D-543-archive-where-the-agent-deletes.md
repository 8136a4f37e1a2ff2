# D-543 An agent deleted every archived run if `--archive` lay in a folder that it empties

Status: fixed.

A tester of the fleet found it. With `--archive=DATA/disks/archive`, the agent removed the archive within seconds, as the disks of a team named "archive". With `DATA/runs`, pruning removed it. Nothing compared the two settings.

An agent now refuses to start if its archive is in `cache`, `disks`, `runs` or `.scratch` of its data folder, by name, through a link, or because that folder is a bind mount of one on the archive's path. Other bind mounts are [D-711](D-711-archive-bound-from-the-disks.md).

Tests: `an_archive_where_the_agent_deletes_is_refused` for the rule, and `an_agent_does_not_start_with_its_archive_where_it_deletes`, which fails if the agent does not apply it.
`as_root_an_agent_does_not_start_with_its_archive_in_the_folder_that_is_bound_to_its_disks` has the bind mount.

Cost: an archive on a file system of its own, mounted below the source of such a bind mount, is refused too, although the agent may not reach it.
