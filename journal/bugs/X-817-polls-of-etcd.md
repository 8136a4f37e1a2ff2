# X-817 Three runs kept a core of etcd busy

Status: fixed in part. A run makes half of the requests that it did. Thirty runs on one etcd have not been tried.

- **Found by** an independent tester, with three nightly runs and 78 agents. etcd logged 308,506 slow reads, and runs had outages of up to 6 s.
- **Cause.** Each watch opened a new stream and read again every 3 s. Every agent polled the sweeper's key, and the record's catalog took two reads.
- **Fix.** An agent keeps and shares its streams, renewals read the sweeper's key, and the catalog is one read ([the figures, and what is left](../fixed-cost-of-a-fleet.md)).
- **Tests.** `a_quiet_watch_reads_once_a_minute_and_so_finds_a_change_that_it_was_not_told_of`, and `a_watch_is_spared_its_read_only_while_etcd_answers_and_nothing_has_changed`.
- **Cost.** By reading: a watch on a member that freezes moves on within 4.4 s on a machine with roles, and 6.6 s on any other, where it took 3.8 s. A dead sweeper is replaced after 2 s, and not 1.5.
  An agent's answer to a wait has changed, so a command needs agents of its own build.
