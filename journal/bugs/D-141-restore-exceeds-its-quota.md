# D-141 A team's restore of a manifest with a million short names grows an agent by more than its quota of 512 MiB

Status: open.

[S-10](S-10-team-exhausts-any-agent.md) charges a restore six times the size of its manifest, and 24 MiB. That was tested only with manifests that were padded with spaces.
A team can also write one with a million names of a few bytes, and a list of damaged files of the same size. One restore of 79 MiB then raised the agent's peak memory by 533 MiB, where it was charged 504. After one of 67 MiB the rise was 757 MiB, so the excess adds up.

The excess needs a team that sets out to cause it. A night's manifest has a few megabytes. No data is lost.

Charging seven times the size, and reading at most 68 MiB, was tried and undone: two restores in a row still raised the peak by 574 MiB.
The likely cause, which was not confirmed, is that the allocator keeps a parsed manifest's small blocks in the arena of each thread that parsed one, so no factor bounds it.
Not tried: keeping the names as ranges of the manifest's text, or returning free memory to the kernel after each step of a restore.

The test is `known_bug_d_141_a_million_short_names_are_restored_within_the_quota`, in `e2e/tests/fleet/memory.rs`.
