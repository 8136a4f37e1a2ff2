# S-10 A team that held no machine could exhaust any agent's memory and connections

Status: fixed.

64 unfinished messages held 1 GiB of an agent for as long as their sender liked. After 4,200 idle connections from one team, no other was served.
A listener had one limit on connections for all peers, and none on their buffers. Replies that nobody read, and the buffer that a large message left behind, had no limit either.

Each identity now has a quota at each listener: 4,096 connections or half of the process's descriptors, 128 MiB of messages that are arriving or being handled, and 128 MiB of unread replies.
A message over 16 KiB waits for room, and must then arrive within 60 s. A caller that is over its quota is told which limit it met. The gateway makes 8 reads of etcd at once for each identity.
An agent reads no manifest or result of an archived run that has over 80 MiB.
The limits on bytes don't apply between the roles of one run, so the path of the record is unchanged.

The tests are in `rpc`'s suite `limits`: `a_team_with_too_many_connections_is_told_so_and_another_is_served`, `a_teams_unfinished_messages_are_left_unread_beyond_its_quota` and `a_teams_unread_replies_are_limited`.
A connection over the limit is now refused, where it used to wait. The rate of a team's calls is not limited.

Those quotas missed the memory that an agent takes for a request. Four more ways to grow it were found and closed. Their tests are in `e2e/tests/fleet/memory.rs`.

- 100 unfinished deposits held 908 MiB in the archive's writers. A team's transfers now share 512 MiB at each agent, which is 51 deposits or 256 other transfers. One more waits for 15 s, and is then refused.
  The test is `a_teams_deposits_wait_once_their_buffers_have_reached_its_quota`.
- Each watch read up to 64 MiB of the values that had changed. It now reads no reply over 256 KiB, and takes such a reply for a change. The test is `a_watch_does_not_hold_the_values_that_changed`.
- An archive's entry that named one keeper 300 times made a restore hold 300 copies of a 4 MiB manifest. The test is `a_keeper_that_is_listed_many_times_is_read_once`.
- A restore held each other keeper's manifest, of up to 256 MiB, with copies of it and a future for each file, and a team could ask for 256 restores at once. The test is `the_manifests_of_a_teams_restores_share_a_quota`.

A restore now reads the keepers' manifests one at a time and keeps the best, so it holds at most six times the size of one, and 24 MiB for its downloads. That is charged to a quota of 512 MiB for each team.
A manifest's size is not known in advance, so a restore reserves for 1 MiB, and begins again with 8 MiB and then 80 MiB if it meets a larger one. It holds nothing while it waits, so restores can't deadlock.
The agent that is read from charges those downloads to the team's transfers, or a team could have 1,000 agents restore from one.
At first a manifest of short names took more ([D-141](D-141-restore-exceeds-its-quota.md)). `a_restore_that_needs_more_memory_says_so_and_takes_no_manifest_for_lost`, in the archive's simulation, covers the second beginning.

Making a team's restores take turns was rejected: one long restore would hold up that team's fetches and pruning.

Cost: a team has 17 restores at once at an agent, or 7 of a night's size, and one more waits for up to 120 s. A run whose manifest would have over 80 MiB, about 400,000 files, is not archived, and stays on its machines.
