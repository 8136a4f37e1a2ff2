# S-10 A team that held no machine exhausted any agent's memory and connections

Status: fixed.

64 unfinished messages held 1 GiB of an agent for as long as their sender liked. After 4,200 idle connections from one team, no other was served.
A listener had one limit on connections for all peers, and none on their buffers. Replies that nobody read, and the buffer that a large message left behind, had no limit either.

Each identity now has a quota at each listener: 4,096 connections or half of the process's descriptors, 128 MiB of messages that are arriving or being handled, and 128 MiB of unread replies.
A message over 16 KiB waits for room, and must then arrive within 60 s. A caller that is over its quota is told which limit it met. The gateway makes 8 reads of etcd at once for each identity.
An agent reads no manifest or result of an archived run that has over 256 MiB.
The limits on bytes don't apply between the roles of one run, so the path of the record is unchanged.

The tests are in `rpc`'s suite `limits`: `a_team_with_too_many_connections_is_told_so_and_another_is_served`, `a_teams_unfinished_messages_are_left_unread_beyond_its_quota` and `a_teams_unread_replies_are_limited`.
A connection over the limit is now refused, where it used to wait. The rate of a team's calls is not limited.
