# D-543 An agent deleted every archived run if `--archive` lay in a folder that it empties

Status: fixed.

A tester of the fleet found it. With `--archive=DATA/disks/archive`, the agent removed the archive within seconds, as the disks of a team named "archive". With `DATA/runs`, pruning removed it. Nothing compared the two settings.

An agent now refuses to start if its archive is in `cache`, `disks`, `runs` or `.scratch` of its data folder, by name or through a link. It can't see a bind mount.

Tests: `an_archive_where_the_agent_deletes_is_refused` for the rule, and `an_agent_does_not_start_with_its_archive_where_it_deletes`, which fails if the agent does not apply it.
